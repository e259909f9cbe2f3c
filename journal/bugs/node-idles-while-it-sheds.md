# Once a node had shed, it could go on for good, on an empty cluster with the signal down

Status: fixed

**Found by** a model, in [tracing why `small` is not `ok`](../measurements/heavy-readout.md#the-causes). The tester of flow control, a model, showed that it never ends, and why.

**How it showed.** One client put 60,000 small fragments a second and resent what was refused. Two of three nodes froze for 25 s. Over a million fragments were still being refused 41 s after the trigger had stopped, at a fill of 4%. No saved put was lost.

**Cause.** Three rules each took shedding for a reason to shed.

- A node that had held an event back in the last 2 s limited events, busy or not.
- One that had shed took every trigger to ignore the signal, and shed events of over 2 s for their age alone.
- Meanwhile a client named 65,536 fragments a second at most. With more, all were that old when they were named.

A fragment was also owed for seconds past its deadline, and a shed event's resends were refused for 5 s.

**Fix.** [A node limits events only while its own queue is full and puts are late](../decisions/brakes-let-go.md), and judges each readout's trigger by itself. A client follows a full list with the next at once, unless some of it was put off. A debt ends at the deadline, and what was shed is forgotten when holding back ends.

**A wrong guess** was that the debt alone did it. Ending that at the deadline (`70a74bafa`) changed nothing by itself.

**Cost.** A readout that lags by over 2 s may begin events that were shed in an overload's last seconds.

**Tests.** `AdmissionTest.sheddingEndsOnceTheNodeHasTimeHoweverOldAndLongTheBacklog`, `aTriggerThatHasPausedIsNotShedForAnotherThatGoesOn` and `whatIsPastItsDeadlineIsOwedNoLonger`, and `PutCreditTest.aBacklogThatOneListCannotHoldIsNamedAsFastAsTheNodeTakesIt`.
