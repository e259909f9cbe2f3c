# The status doesn't miss a stopped node whose drain was undone

Status: fixed

**Found by** the tester of the operator's fixes, a model. It was new in 0.14.0.

**Cause.** An undo covers a zone's absent nodes, some of which are [gone for good](zone-undo-revives-retired-nodes.md). So all stayed marked as taken away until they returned, even one that the operator had named.

**Fix.** A node's record says which order drained it. An undo awaits the nodes of the last such order among those that a name stands for. So it awaits a node that is named, and the nodes that a zone's or server's drain took out together.

**Tests.** `UndoneDrainScenarioTest`, which was expected to fail, and `PlannerTest.anUndoAwaitsNoNodeThatAnEarlierDrainTookAway`.
