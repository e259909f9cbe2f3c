# 13. A damaged node can't rejoin while another's group is stopped

Status: open

**Found** in the journal, as the price of the fix for [seed 97835](../simulator-blind-spots.md#a-voter-that-the-map-had-not-heard-of), and shown on real processes by the tester of the record, a model.
It takes a group without an owner, and a change of the controller since it lost that. The node rejoins once the group is back or salvaged. No data is at stake.

**Cause.** The map may not know that the node became a voter of that group, so the node keeps its disk until an owner has said otherwise.

**What was considered.** None of it was built.

| Option | Why not |
|---|---|
| Go by the members in the survivors' logs, which they now report | Only a majority of logs is sure to have a change, and the group is stopped because it has none |
| Go by the damaged disk's own log | That is what can't be trusted |
| Return a target to the map's members only after an owner's report | The owner can promote the node just after that report |
| Keep in the map each node that a target has named, until an owner with the newer map has reported | Should work. It changes the stored groups and when one counts as settled, and there was no time to test that |

**Test.** `NeededDisksTest.aStoppedGroupThatNeverHadTheNodeDoesNotHoldItsDisk`, which is expected to fail.
