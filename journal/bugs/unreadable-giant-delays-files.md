# An event above 20 MiB that can't be read holds an archiver's files up once

Status: fixed

**Found** by reading, with the fix of [bug 72](72-one-event-or-stream-blocks-the-archiver.md), by its author, a model.

**How it showed.** If a page after the first 16 MiB couldn't be read, no other file was written for one deadline, 5 s, for each of the event's streams. One that was [merely slow](giant-over-a-slow-link.md) held them up for as long as it took. Nothing was lost.

**Cause.** Such an event doesn't fit in the heap, so the one thread that wrote files read the rest of it.

**Fix.** Such events have a writer of their own, for which the archiver never waits. Only the next in line keeps its first 16 MiB. Up to 32 wait before claims pause, and a stop gives those back.
From its second attempt on, one is still read to its end before its turn, so a damaged one holds up other giants only once.

**Not taken.** Reading every such event twice would halve their rate, and not help when a group stops between the two reads. A thread for each would need a bound on memory, which hung reads would then use up.

**Cost.** A thread. While giants queue, the first 16 MiB of each are read twice.

**Tests.** `ArchiverTest.aNewGiantHoldsUpNoFileWhileItsLastPageHangs` and `giantsThatWaitForEachOtherArriveWhole`.
