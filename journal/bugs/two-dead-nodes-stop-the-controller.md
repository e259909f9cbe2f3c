# In five or six zones, two dead nodes can stop all repair and every order

Status: open

Harm: stall

Meanwhile: Bring one back. Open runs go on.

**Found by** the auditor of the journal, a model, by reading. The simulator shows it.

**Cause.** The controller has three members until the cluster has seven zones.

**What failed.** Five members were [built and taken out again](../unfinished-0.12.md), because scenarios of salvage failed with them.

**Test.** `ControllerVotersScenarioTest.theControllerOfFiveNodesOutlivesTwo`.
