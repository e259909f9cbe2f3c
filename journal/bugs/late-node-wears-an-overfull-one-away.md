# A full buffer can stop if one node is overfull, a second is late for a while, and then fails

Status: open

Harm: stall

Meanwhile: bring the failed node back, or run the command that the status gives. Nothing is lost.

**Found by** a fixer, a model, in the simulator. It is what was left of [an earlier bug](reserve-wears-away-without-a-restart.md).

**How it shows.** Half-built events fill a buffer, and one node is overfull. Another is 300 ms away seven times, for 2 s each, while readouts put fragments that complete nothing.
The overfull node stores 140 KB of them, in its last reserve. The late node then dies, and the group can grant no room.

**Cause.** An owner doesn't ask an overfull node for room while the others follow. But it sends it payloads whenever a commit would otherwise wait: for a follower that is late and not yet stuck, for its own late disk, or for a zone that is out but running.

**Tried.** Asking the overfull node for all ordinary room stops [a readout that puts one by one](one-by-one-readout-stops-a-full-buffer.md).
It could stay a spare until another node counts as stuck, which is when it is asked again. That wasn't built: it must still take what is uncommitted at that moment, so repeated stalls would wear it away all the same.

**Test.** `RoomGrantScenarioTest.alsoAfterThoseThatCameWhileAnotherNodeWasLate`, which is expected to fail.
