# An ending's longer wait was acknowledged and ignored

Status: fixed

Harm: loss

**Found by** the testers of trigger types and of the record, both models, on 0.17.0.

**How it showed.** Two orders ended a run at one event within about 25 ms, with waits of 2 s and an hour. Both got `OK`, and the run closed after 2 s, in 17 runs of 60. A late readout's fragments were then refused for good.

**Cause.** A wait was timed only once a tick had seen it in the map, and a repeat changed only a wait that was being timed. Two more gaps had the same root, that ticks and orders were not in one sequence:

- A tick queued a close by the committed map, while an order for an earlier block was still committing.
- A repeat was charged the part of the tick that lay before it.

**Fix.** An order's wait is noted as the order is decided. A wait that this owner hasn't timed is the map's whole one. Closes are no longer queued: they are decided last in an edit, on the map with all its orders.

**Not changed.** An order that arrives after the close still gets `OK`, as any close of a closed run does, since it may be a retry. Its reply shows the run closed.

**Why the simulator missed it.** Its checker let a run close once any order's wait was over. It now demands the wait of each order whose reply showed the ending under way.

**Tests.** `EndingScenarioTest.aLongerWaitHoldsHoweverCloselyItFollows` tries every gap from 0 to 29 ms, for runs and blocks, and both failed before. `EndingWaitsTest` has the other gaps.
