# After a node's outage, two dead nodes can stop a group and its stand-in together

Status: open

Harm: stall

**Found by** the tester of placement, a model.

**How it shows.** One of seven nodes was down until it had been repaired, and returned. The pairs of nodes that stop two of a slot's groups went from 0 to 4 of 21. Killing such a pair refused every new range of those slots.

**Cause.** `Assignment.partnersTooClose` only ranks the moves that are made anyway. No move is made to part them again.

**Test.** `StoppedPartnerScenarioTest.norDoTheyOnceEachNodeHasBeenAwayInTurn`.
