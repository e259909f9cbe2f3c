# Salvage into a full heir leaves only advice that loses fragments

Status: fixed

**Found by** the core tester, a model.

**How it showed.** Of five equal nodes, one was down while the buffer filled, and stayed 7M short. Three disks died. Salvage refused a group: "Give it more capacity, or stop H to give them up".
A node's capacity can't be changed. Stopping H lost about 320 of 4,500 fragments, though H had them all.

**Cause.** The heir fetched as a repair does, which spares the reserves for begun events. H had filled those very reserves. And only learners gave way for lack of room.

**Fix.**

- The heir fetches into the reserves, as for late copies. The tester's steps now keep all 4,520 fragments on real processes.
- A full voter also [gives way to a log that has all its puts](salvage-picks-a-stale-voter.md), [now only once its reserves have run out](salvage-undoes-a-full-survivors-verdicts.md).
- The refusal offers to stop the heir instead, after which the holder carries the group on.

**Cost.** Until the farm frees room, that node may refuse the remaining fragments of begun events.

**What it couldn't do.** The heir is one replica. If two survivors each hold fragments that the other lacks, and the newer has no room for both, the operator must choose which to give up. That was [a bug of its own](salvage-cannot-join-two-survivors.md).

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `FullHeirScenarioTest`.
