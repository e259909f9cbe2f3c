# A broken filter can send one of the last events to quarantine

Status: open

**Found by** `FailedClaimScenarioTest`, when a change of messages dealt its seed anew. On `48c24f9c`, before that change, it failed with 6 of 8 seeds.

**How it shows.** Two events are left, in groups that share no node, and a filter fails on both. One goes to quarantine, though nothing is wrong with it. It is kept there, not lost.
It has been seen only in the simulator.

**Likely cause,** not traced. `SoleFailures` tells only an owner's neighbours of a failure. If the two owners are not neighbours, each takes its event for the only one that fails.

**Tried.** Nothing yet. The news would have to reach every owner.

**Test.** `FailedClaimScenarioTest.workerThatBreaksWithTwoEventsLeftQuarantinesNeither`, which is expected to fail.
