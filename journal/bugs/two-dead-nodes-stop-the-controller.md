# In five or six zones, two dead nodes can stop all repair and every order

Status: fixed

**Found by** the auditor of the journal, a model, by reading. The simulator shows it.

**Cause.** The controller had three members until the cluster had seven zones.

**What failed.** Five members were [built and taken out again](../decisions/unfinished-0.12.md), because scenarios of salvage failed with them.
A second try only lowered the threshold to five zones. A dead member then had no replacement, so the controller stayed degraded, and in `UnequalNodesTest` the plans no longer came to an end.

**Fix.** It has five voters from five zones up. A dead one that no zone can replace is dropped, down to three, and the controller grows again when zones return.
So of five nodes, three may die one after another. The plans' loop did not come back.

**Cost.** In five or six zones each order and each edit of the map is written on five disks, and a salvage of the controller takes three dead nodes. Its owner must reach two other voters, where one was enough.

**Tests.** `ControllerVotersScenarioTest`. The scenarios that need nodes outside the controller now put six nodes in three zones.
