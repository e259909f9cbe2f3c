# After a salvage into a full node, events are given up though their readout offers the rest

Status: fixed

**Found by** the tester of the last fixes, a model.

**How it showed.** The buffer was full of half-built events, and salvage refused a group for lack of room. The tester followed its advice. Then 612 of 2,700 events were marked for `SPACE` while their readout kept sending the rest. That was so in 3 of 5 runs, and in one on 0.9.0. No saved fragment was lost.

**Likely cause,** not traced. The fetch uses up the reserves of the node that carries on, so the rest doesn't fit, and the farm has nothing to claim.

**Why it stayed.** No fix was tried, for lack of time.

**Fix.** [A salvage discards nothing](../decisions/salvage.md). What an heir lacks is repair, which leaves the reserves to events that have begun.

**Test.** `FullHeirScenarioTest.halfBuiltEventsAreCompletedAfterASalvage`.
