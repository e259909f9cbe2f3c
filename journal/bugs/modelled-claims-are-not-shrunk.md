# The model of an overload has claims so large that an owner can be deposed

Status: open

Harm: test

Meanwhile: if `OverloadScenarioTest` says that a fragment was sent twice, look for a vote just before.

**Found by** a model, in a search for puts that are sent twice. It is a fault of the model.

**How it shows.** In 3 of 170 runs, a group changed its owner with no fault, and readouts rightly sent their unanswered puts again. So any change of timing can fail `OverloadScenarioTest`. On `a0c91769` one was seed 9 with readouts that lag.

**Cause.** `OverloadModel` shrinks fragments and the nodes' limits to a sixteenth, and makes a byte cost as much more. But a claim keeps its real limit of 4 MiB. So claims of 750 KB passed, which stand for 12 MB, and took a slowed node 150 ms each. In three seeds a node's longest silence was 238 to 291 ms, where a follower waits 300. With small claims it was 111 to 139 ms, in four.

A wrong first guess was the size of the readouts' batches, which keep within their shrunken limit anyway.

**Tried.** Five pools of slots in each worker, in place of one. Claims stayed as large, since a worker claims ahead of its slots.

**What is left to try.** A claim's limit as one of the node's `ByteLimits`. That deals every seed and every figure of the model anew.

**Test.** `OverloadScenarioTest.claimsAreShrunkLikeTheirFragments` is expected to fail.
