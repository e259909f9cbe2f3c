# 13. A damaged node can't rejoin while another's group is stopped

Status: fixed

**Found** in the journal, as the price of the fix for [seed 97835](../decisions/simulator-blind-spots.md#a-voter-that-the-map-had-not-heard-of), and shown on real processes by the tester of the record, a model.
It took a group without an owner, and a change of the controller since it lost that. The node rejoined once the group was back or salvaged. No data was at stake.

**Cause.** The map may not know that the node became a voter of that group. It kept no trace of earlier targets, so the node kept its disk until every group's owner had said otherwise.

**Fix.** A group's record lists the nodes that were *dropped* from its target. A node is asked about only where it is a member, in the target, or dropped. The list is emptied once the owner and a majority of the voters
have reported with the present map, and the owner with the map's members. Any later owner then hears of that map before it changes a member.

A map of an earlier format has no such lists, and one that skips versions after a salvage or a declared loss may have lost some. Their groups list *any node*, until the same reports come.

**That was not enough on real processes.** Two nodes that die together count as dead up to a second apart. In that second the controller gave the first one's place to another node, which the stopped group then held.
It now retargets a group only while a majority of its voters reports.

**A second case, with the same cause,** found by the simulator at seed 8014714 on `ee5323e5`. A new member's disk died before the map had it, and its place in the target went to another. The controller then removed its identity
from the map. A rebooted voter waited for it for good, as the status couldn't name it, nor `declare-lost` take it. An identity now stays while a group may include it.

**What was considered first.**

| Option | Why not |
|---|---|
| Go by the members in the survivors' logs | Only a majority of logs is sure to have a change, and the group is stopped because it has none |
| Go by the damaged disk's own log | That is what can't be trusted |
| Return a target to the map's members only after an owner's report | The owner can promote the node just after that report |

**Cost.** A group's record changes on disk and on the wire, and grows by 5 bytes. Each batch of moves ends with one more edit of the map.

**Tests.** `NeededDisksTest`, `PlannerTest.aReplacedIdentityStaysWhileAStoppedGroupMayHaveMadeItAVoter`, and `FormerMapTest.aGroupOfFormat5MayHaveDroppedAnyNode`.
