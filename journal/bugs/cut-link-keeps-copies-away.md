# One cut link kept the last copy away, and blocked drains and repairs

Status: fixed

**Found by** the tester of placement (the copies) and the tester of other testers' leads (the drain), both models.

**How it showed.** 80 s after their keep, 173 of 500 fragments had two copies. A drain still had six replicas left after 100 s. A dead node's repair didn't end either.

**Cause.** Only an owner sends entries, and nothing chose owners or new members by whom they reach.

**Fix.** A group goes to the member that reaches most of the others, and no plan gives it to one that reaches fewer. The controller gives no replica to a node that no voter reaches. [Cut links](../decisions/cut-links.md) has the options.

**What failed.** At first the controller's group moved too, which `HalfCutControllerScenarioTest` forbids. It has no late copies, so now it moves only while its members change.

**Cost.** The node between the two ends owns more groups while the cut lasts: of three nodes, all. `cluster wait` names the link and waits, since that node can't be spared.

**Tests.** `theLastCopiesComeAndOwnersThenStay`, `aDrainEnds` and `aRepairEnds` in `CutLinkScenarioTest`. Twelve of their thirteen cases failed before.
