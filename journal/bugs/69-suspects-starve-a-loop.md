# 69. Two suspects stop a whole worker loop

Status: fixed

**Found by** the events tester, a model.

**How it showed.** A loop of 32 slots worked for 25 s on one suspect. Meanwhile it filtered none of 2,000 healthy events.

**Cause.** A worker holds one suspect at a time. The loop gave the second back and paused for a second. That suspect was still the oldest event, so the next claim got it again.

**Fix.** A claim says whether its worker takes a suspect. If not, the owner passes over them. The pause is gone. In a client with several workers, those that take a suspect are served first.
Moving a suspect to the back would have changed what a log entry does, and twenty suspects would still have cost twenty pauses.

**Cost.** Healthy events are now claimed in a suspect's first second too, so a deadly one can take more of them down with it, which counts one failure for each.
While only suspects wait at a node, a loop that holds one asks there 20 times a second.

**Tests.** `FailedClaimScenarioTest.suspectsKeepNoHealthyEventFromALoopsFreeSlots`.
