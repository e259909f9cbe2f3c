# An event with no intact copy holds its whole segment, blocks drains and is offered for ever

Status: open

Harm: stall

Meanwhile: Give up the fragments that the status names, as [Recovery](../../docs/recovery.md#unreadable-fragments) says.

**Found by** a model that audited the journal, as the cost of two earlier fixes ([1](passing-read-error-loses-data.md), [2](drain-leaves-unreadable-copies.md)). A fixer, also a model, showed the lost room in the simulator.

**How it shows.** Every copy of a fragment is unreadable. Its segment of 4 or 13 MB is never freed, so one such fragment in each segment keeps a buffer full. A drain of its nodes fails.
If the event was kept, archivers [store its intact fragments](advice-deletes-intact-fragments.md), and then claim and release it without end.

**Cause.** A read error may pass, so the bytes stay where they are. Room is freed only by the segment, and only a node's own disk has that place.

**What was tried,** on paper. Copying the bytes forward copies the failed read, and loses a fragment whose error would have passed. So does any time limit, and so does an archiver that writes the rest and deletes the event.
Reusing a segment around its bad blocks would free the room, but the log's batches and the side writers all assume a whole segment. It would not end a drain, which must give up the disk.

The most promising way moves the bad blocks without reading them: a table under the segments swaps their addresses with those of unused blocks, so that many share one segment.
But a start needs that table before it can read the log or the manifest, and a superblock has room for only about 300 swaps. A wrong table would spoil intact data, which is worse than this bug, so it was not built.
Using a segment only up to its first bad block breaks the reserves, which count on any record fitting any free segment.

**Test.** `UnreadableRoomScenarioTest.soDoThoseWithNoIntactCopy` is expected to fail. It covers only the room.
