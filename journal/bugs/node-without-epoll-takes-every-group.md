# A node without epoll takes every group

Status: fixed

**Found by** an independent tester, a model.

**How it showed.** One of three loaded nodes had a read-only temporary folder. Its weight rose to 1,454, against 5 and 7, and within 20 s it owned all six groups. It was the weakest of the three: no native code loads there, so it has no I/O threads and hashes in Java.

**Cause.** A node's speed is the time that the scheduler spends reading puts. Without epoll, frames come unasked, between turns. Their puts were counted and their time was not.

**Fix.** Only the puts of the scheduler's own reads count. Such a node's speed is then unknown, which gives it the usual weight. Under the same load it then kept its two groups.

**Test.** `SchedulerTest.putsThatComeUnaskedDoNotPassForAQuickMachine`.

**Since 0.17.0** loans are gone, and so are the meter of speed and this test.
