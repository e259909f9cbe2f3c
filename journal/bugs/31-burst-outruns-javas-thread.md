# 31. A burst for a stopped group gets other groups' puts refused in Java

Status: fixed

**Found by** a check of changed tests, by a model. `StoppedGroupScenariosTest` had stopped giving Java its three large puts at once, since the last was `FULL` whenever the client's thread was late.

**How it showed.** That had been called right. But with a queue of 8 MiB, two large puts for a stopped group also made the next large put of a *healthy* group `FULL`, though its node's queue was empty.

**Cause.** Puts wait in one inbox until the client's thread sorts them by node, and the inbox had the room of one node's queue. Only that thread can give up a stopped group's puts.

**Fix.** The inbox has the room of all nodes' queues, up to the default queue of 512 MiB. So has the wait for a run's record.

**Not taken.** Without that cap, a blocked callback on 500 nodes would fill any heap. And `put` may not block.

**What failed.** I first had the scenario hold the client's thread up for a second, so that the burst always outruns it. But a client that was paused so long forgets its outages, as the group may have an owner by then, and gives up nothing for 3 s more. That is meant, so the pause is left to the unit test, which has no clock.

**Cost.** None with the default queue. With a smaller one, a late thread holds more memory. A thread that is 512 MiB behind still refuses puts of any group.

**Tests.** `PutOutageTest.aBurstForAStoppedGroupThatOutrunsTheThreadCostsOtherGroupsNothing`. The scenario has its burst again, as it was first written.
