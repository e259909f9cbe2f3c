# The status doesn't miss a stopped node whose drain was undone

Status: open

Harm: misleading

Meanwhile: Check with `evbuf cluster wait ADDRESS` that it is back.

**Found by** the tester of the operator's fixes, a model. It is new in 0.14.0.

**Cause.** An undo now covers a zone's absent nodes, some of which are gone for good. So all stay marked as taken away until they return, even one that the operator named.

**Test.** `UndoneDrainScenarioTest`.
