# 18. Refusals below the capacity

Status: fixed

**Found by** an audit of the known limits, in the record of [lasting overload](../decisions/lasting-overload.md) and of [the index](../decisions/index-memory.md).

**How it showed.** One cold client got 64 `FULL` in 844,640 puts at half the capacity. A trigger that obeyed the busy signal got 13,544 `FULL` in one run of three, on shared cores.
A rolling restart once refused 16 puts. No record of those runs is left, so the causes below are those of the same symptoms in the simulator's overload model.

**The cold client.** With its heaviest readout slow for 5 s, the model got 37 and 86 `FULL` in 105,600 puts at half the capacity. The client doesn't send a put that has less than two round trips left, up to half its deadline.
Its own slowness had stretched the round trips, so it gave puts up at 3 to 4 s of 5, when it and the nodes were quick again. Unless the node sheds, the cap is now a tenth of the deadline, which is when a node would refuse the put anyway.

**The obedient trigger.** The signal's threshold was chosen so that the last put before a pause waits under 3 s, the age at which nodes shed. In the model that wait passed 3 s in 9 of 20 runs at 4,800 and 5,400 events/s,
since the rate sags in an overload and the measure lags. One run lost 6,246 puts. A client that asks about a late put now says when it took its newest. A node sheds only if that was over half a second after it raised the signal, since the backlog of a paused trigger only shrinks.
On real processes, one burst's first refusal came after 2,972 ms, and now after 4,876.

**The rolling restart** was not seen again: not in the model, nor in four runs on real processes on a busy machine, with 48 restarts, 4 drains and 199,936 puts. `f16453e1` had ended a search for an owner that could last for ever, and is the likely fix.

**Wrong guess.** That a paused client's late puts make an idle node shed. Pauses of up to 3.5 s cost no put.

**What failed.** Going by the age of the late put itself, or of the newest that the node had seen. Newer puts wait in the clients, so a lasting overload was shed too late, and two of six seeds fell below 1,200 whole events a second.

**Cost.** Before a node sheds, a late put is more likely to end in doubt than refused. An obedient trigger's last puts may take up to their deadline.

**Tests.** `NeedlessRefusalScenarioTest` has all three; its rolling restart passed before too. `OverloadDetectorTest.noPutOfATriggerThatPausedInTimeIsShed`.
