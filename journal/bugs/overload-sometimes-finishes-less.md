# In an overload, a cluster sometimes finished a sixth fewer events

Status: fixed

**Found by** `OverloadModelTest`, in the simulator only.

**How it showed.** In a slight overload seed 1 finished 2,113 events a second, where 2,288 are demanded and seed 2 finished 2,521. Other seeds had failed at other commits, and any change of a message moved the failure.

**Cause.** Workers yield to a burst for up to 7 s. That time began anew whenever they had caught up on a node, though the overload went on.
A trace of each second showed two of the three nodes serving no worker for a second time, from the 9th and the 16th second. Whether workers caught up at some instant was a matter of chance.

**Fix.** They yield again only once the node has had room to spare (`WorkerQueue.tick`). Seeds 1 to 8 of the slight overload now finish 2,380 to 2,510.

**What failed.** Yielding again only while the node isn't busy left seed 1 at 2,194. A node that was saturated, but not yet busy, began a second yield. That made it look light, so the others lent it their groups.

**Cost.** Workers don't yield to a burst that follows another with no calm between them. Real nodes weren't measured.

**Tests.** `WorkerQueueTest.workersThatHaveCaughtUpYieldAgainOnlyToANewBurst`, and `OverloadModelTest`.
