# An owner that has both values compares only their hashes

Status: fixed

**Found by** an audit of the journal, a model.

**How it showed.** Two values of 32 bytes that begin with the first eight of XXH3's public secret have one hash, whatever their next eight are. Through a gateway, the second got `SAVED`: after the first, in its batch, after a restart, and in 100 of 100 races between two connections.

**Cause.** A put was taken for a repeat if its length and 64-bit hash were the saved one's.

**Fix.** Those now only rule a repeat out. If they agree, the owner reads its copy, and holds the reply until it has compared the bytes. A copy that it lacks, or finds damaged, is fetched from a peer, and the client is asked to send again.
A repeat that entered the log beside the first is compared in memory as it is applied. Unless the two are equal there, it is sent again too. All four cases now give `CONFLICT`.
Where one of the values was not at hand, [the hash still decided](forged-values-pass-as-identical.md). Since 0.17.0, [fingerprints](../decisions/fingerprints.md) have replaced all this, but for older events.

Verdicts need nothing: a repeat is known by its token. A replay makes ordinary puts.

**What failed.** At first every repeat that met the first in the log was sent again. Its age then counted as the node's load, which `aWaitForSlowJudgesIsShownAndIsNoLoad` caught.

**Cost.** A first put does one more pass over its batch's codes, and no lookup or read. A repeat costs a read, and delays the other answers of its batch by that. At most 12 MiB of repeats wait for a node's disk, and further ones are sent again.

With reads of 300 ms on every node, a tester, a model, saw 300 MB of resends end another run's first puts in `FULL` or `UNKNOWN`, three times of three.

These are three runs of each, in turn, on four cores of a crowded machine. They were taken before the comparison in memory was added.

| | Before | After |
|---|---|---|
| 100,000 first puts of 2 KiB through a gateway, to three nodes | 1.4, 0.9, 1.2 s | 1.7, 0.9, 2.1 s |
| All sent again as one node is killed | 0.7, 0.5, 0.5 s | 2.7, 1.0, 2.6 s |
| And once more | 0.6, 0.3, 0.4 s | 1.3, 1.0, 0.9 s |
| `evbuf bench` with a kill, and half of all puts sent twice: a first put's median | 51, 33, 38 ms | 54, 39, 31 ms |
| Its 99th percentile | 590, 255, 196 ms | 311, 344, 155 ms |
| The slowest in the four seconds from the kill | 236, 142, 233 ms | 402, 448, 220 ms |
| The nodes' CPU time for each event | 8.7, 9.2, 8.9 ms | 9.6, 8.5, 8.7 ms |

With the final code, and in the other order, first puts took 2.0, 1.8 and 1.8 s before, and 1.6, 1.9 and 2.3 s after. The resends at a kill took 0.9, 1.0 and 1.1 s before, and 3.4, 3.5 and 2.6 s after.
Each resend through the gateway got `SAVED`, and the bench had no refused first put and no violation.

**Tests.** `ForgedValueTest`, and `LateCopyScenarioTest.anOwnerThatLacksAPayloadStillJudgesARepeat`.
