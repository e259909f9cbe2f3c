# A mass resend overloads the cluster

Status: fixed

**Found by** a tester of slow disks, a model.

**How it showed.** Twenty readouts sent 330 MB of saved fragments again as one of three nodes was killed, on disks whose reads took 100 ms. That took 5.6 to 8.6 s, and up to 2,451 MB on the wire. Up to 20,936 of the 160,000 repeats went unsaved, and another run's puts waited for up to 3.8 s.

**Cause.** The owner [read its copy](owner-compares-only-hashes.md) to judge each repeat. Past 12 MiB of waiting repeats it sent the others back, and they returned with their payloads.

**Fix.** A repeat is judged by its [fingerprint](../decisions/fingerprints.md), with no read. The same resend then took 1.5 and 0.8 s on three cores, and 338 MB at most. Every put was saved, and the other run's slowest took 0.4 s.

Repeats [now read their copies again](repeat-is-saved-over-rot.md), as far as the disk keeps up.

**Tests.** `RepeatCheckerTest.oneThatOutrunsTheDiskIsAnsweredWithoutIt`.
