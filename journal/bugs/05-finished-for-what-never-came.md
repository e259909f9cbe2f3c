# 5. `FINISHED` for a fragment that was never stored

Status: open

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Late events of an open run got `FINISHED`, with the buffer 1% full. So did an event that never came, between the ends of a closed and emptied run.

**Cause.** A group merged a run's finished numbers into spans once they took 256 KiB, whatever room the node had. A retired run keeps only its lowest and highest number.
A number in a span gets the same answer as one that is known to have finished.

**Fixed in part.** Numbers are merged only while one of the group's nodes is 75% full. Until then a late event of an open run is saved. That costs 10 to 14 bytes of index
for each far-apart event, which shows in the fill level.

**What is left.** After a merge, and between the ends of a closed and emptied run, the answer is still `FINISHED`. Such a number needs a refusal of its own, which says that it is
too late to tell and which the summary counts as a loss. That changes the protocol, every library and the checkers, and has not been tried yet.

**Tests.** `SpanMergerTest.whileThereIsRoomAnEventMayComeHoweverLate` for the part that is fixed. `anEventThatNeverCameIsNotCalledFinished` is marked as expected to fail.
