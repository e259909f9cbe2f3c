# When one stream's volume hangs, an archiver's other streams wait for about 30 s

Status: fixed

**Found by** the archive's fixer, a model, by reading the code.

**Cause.** An archiver wrote one file at a time, and made its claims wait for that file. A file counts as hung only after two leases. A volume that was merely slow held the others up for good.

**Fix.** Each stream has one file at a time, and others wait for it for a second at most. Once a stream has a whole file waiting, claims pass over its events, which stay in the buffer.
Slow streams share a quarter of the heap with the rest, whose files get smaller meanwhile. Very large events follow the same rule.

**Wrong guesses.** Giving the slow stream's events back would need no new kind of claim. But they are the oldest, so the archiver would read them again and again, also when its only disk is just slow. And those in two streams would be repeated without any fault.

At first a stream was claimed again once it counted as hung, for the sake of events in two streams. A tester, a model, saw its backlog of 1.2 GB hold a healthy run up for 46 s. And very large events that waited for one slow stream had all their streams passed over.

**Cost.** A claim names the streams to pass over, which changes the client protocol. An event that is in a slow stream and a healthy one waits with the slow one. A stream whose file has failed is passed over for 2 s.

**A like case** is [a limit](ship-command-runs-alone.md).

**Tests.** `BatchWriterTest.noStreamWaitsUntilAnothersFileCountsAsHung` failed before. So do `ArchiverTest.aStreamWhoseVolumeHangsHoldsNoOtherUpAndIsNotRepeated` and `norDoesItsGiantHoldUpAnothers`, if no file ever counts as slow.
