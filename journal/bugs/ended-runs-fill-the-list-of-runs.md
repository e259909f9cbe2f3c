# Runs that ended at an event used up the list of runs for good

Status: fixed

Harm: stall

**Found by** the tester of the record, a model, before 0.18.0's release.

**How it showed.** With 32 trigger types over 4,096 subdetectors, each closed run took 2.3 KB of the list's 3.75M. So `run open` would be refused after about 1,700 runs.

**Cause.** A closed run kept its last event in its settings, so no two runs shared those.

**Fix.** From level 15 the last event is a component of the record, and takes up to nine bytes.

**Rejected.** Packing the ending apart from the settings without a new component. A page of runs doesn't know its level, and after a salvage 0.17.0 can have a closed run with an ending. It could then not have read its own map again.

**Test.** `LastEventsTest.closedRunsThatDifferOnlyInTheirLastEventsTakeAFewBytesEach`.
