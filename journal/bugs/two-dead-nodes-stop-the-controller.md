# In five or six zones, two dead nodes can stop all repair and every order

Status: open

Harm: stall

Meanwhile: Bring one back. Open runs go on.

**Found by** the auditor of the journal, a model, by reading. The simulator shows it.

**Cause.** The controller has three members until the cluster has seven zones.

**What failed.** Five members were [built and taken out again](../unfinished-0.12.md), because scenarios of salvage failed with them.

A second try lowered the threshold to five zones. The test below then passed, and about 40 others failed. Most only pick their nodes for a controller of three, but two faults look real.
With five members in five zones a dead one has no replacement, so the controller stays degraded. And in `UnequalNodesTest` the plans no longer came to an end. A fix must drop dead members down to three, and mend that loop.

**Test.** `ControllerVotersScenarioTest.theControllerOfFiveNodesOutlivesTwo`.
