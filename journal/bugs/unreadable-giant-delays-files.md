# An event above 20 MiB that can't be read holds an archiver's files up once

Status: open

**Found** by reading, with the fix of [bug 72](72-one-event-or-stream-blocks-the-archiver.md), by its author, a model.

**How it shows.** If a page after the first 16 MiB can't be read, no other file is written for one deadline, 5 s, for each of the event's streams. Nothing is lost.

**Cause.** Such an event doesn't fit in the heap, so the one thread that writes files reads the rest of it.

**What was done.** From its second attempt on, it is read to its end before it gets that thread. So a damaged one costs this once, and not at each return.

**Not taken.** Reading every such event twice would halve their rate, and not help when a group stops between the two reads. A thread for each would need a bound on memory, which hung reads would then use up.

**Tests.** `ArchiverTest.aNewGiantHoldsUpNoFileWhileItsLastPageHangs` is expected to fail.
