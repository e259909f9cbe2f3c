# A swap never ends once the target has neither of its nodes

Status: fixed

**Found by** the simulator, with seed 10004453 on `6b5710cd`: "under load, groups never get all their members".

**How it showed.** A group of one replica was moving from its owner to a second node, when the controller chose a third. The group served, but kept both voters and the learner for good. So it needed two nodes, and neither could be drained.

**Cause.** The swap could end only by removing the owner, which must hand over first. It hands over only to a voter of the target, and the learner couldn't be promoted during a swap.

**Fix.** An owner takes its own swap back if the target has none of the voters (`MemberChange.endSwap`). It then swaps with the learner.

**Rejected.** Handing over to the second node: the controller has dropped that one, perhaps because it is drained or failing.

**Test.** `RetargetedSwapScenarioTest`.
