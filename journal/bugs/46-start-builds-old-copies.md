# 46. A node that is 11% full runs out of heap at every start

Status: fixed

**Found by** the storage tester, a model.

**How it showed.** Events with results of 16 KB were archived from between small ones that stayed. At its next start the node ran out of heap.

**Cause.** A chunk stayed while a third of its items were current, by count, so it could be nearly all old copies. A start built every copy, and
dropped those of forgotten events only at the end.

**Fix.** A start reads the chunks twice. It first takes the runs and their finished numbers, and passes over the events. It then takes the events
from the newest chunk back, and builds none that it has already or that is finished. That holds for what earlier versions wrote as well. Chunks are
now judged by bytes.

**What failed.** Judging by bytes alone would leave a start up to three times the heap, and do nothing for existing files. One pass from the newest
chunk back can't tell a forgotten event, as its run's record may come later.

**Cost.** A start reads the checkpoint twice. Each event takes 4 more bytes of heap.

**Test.** `CheckpointTest.aRestartBuildsNoCopyOfAnEventThatHasChangedOrBeenForgotten`.
