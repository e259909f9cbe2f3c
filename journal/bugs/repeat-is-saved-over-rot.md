# A repeat gets `SAVED` though no copy is intact

Status: fixed

**Found by** a model that audited the journal. A tester of leads, also a model, showed it on real processes.

**How it showed.** Every copy of 400 fragments rotted while the nodes were stopped. Their readout sent 40 again, and all got `SAVED`, so it might have dropped the last good bytes. 27 then read as `DAMAGED`.

**Cause.** Since [the fix of a mass resend](mass-resend-overloads.md), a repeat was judged by its fingerprint alone. It mended only damage that a read or the scrubber had found.

**Fix.** The owner reads its copy before it answers, unless that is still in its memory. If the read fails, the repeat is sent again and logged anew. From level 15 on, each replica that gets those bytes takes them in place of its own, which may have rotted unnoticed. A repeat's label stands for its value only once the copy has been read.

Repeats wait for their reads without their bytes, so none is sent twice for want of room. [A mass resend that outruns the disk](mass-resend-passes-over-rot.md) is only sampled.

**What failed.** The first plan was to log every such repeat anew, and read nothing. That was not built, as it doubles a resend's traffic, and its room until the old segments are compacted.

**Cost.** A read of each repeat that has left memory, and [up to a second more](../decisions/checksums.md#repeats) for a resend of 330 MB on slow disks. A repeat waits while its owner's disk stalls.

**Tests.** `RepeatCheckerTest`, and `LackingPayloadsTest.aRepeatInTheLogReplacesACopyThatMayHaveRottedUnnoticed`.
