# 25. Fresh seeds still fail

Status: fixed

**Found by** an audit of the history: 100,000 seeds had never passed on one commit.

| Commit | Seeds | Failed | What came of it |
|---|--:|--:|---|
| `ee5323e5` (0.7.0) | 20,000 from 8000000 | 14 | Young groups, a forgotten learner, a wrong fill level, and a fault of the simulator's operator |
| `423b7c13` | The same | 5 | The last three of those |
| `cc2bdaca` | 20,000 from 8020000 | 3 | A retry that got `FULL`, and two rules of the simulator |
| `9e758a8b`, with half-dead nodes | 20,000 from 8040000 | 24 | Five bugs of the product, and one rule |
| `db5e9e5e` | 12,000 from 8060000 | 6 | The four bugs below |
| `e0b4c1ab` | 4,000 from 7000000 | 0 | |
| `3c977f93` | 6,000 from 8000000 | 1 | [A stall that the simulator's operator ignored](swap-beside-two-sick-nodes.md) |

**The six of `db5e9e5e`.** No check found a loss or a changed value in them. Each cause has its own file, and tests that build the fault.

| How it showed | Seeds | Cause |
|---|---|---|
| Under load, some groups never got all their members | 8060282, 8061486 | [A handover to a member that won't stand](handover-to-a-member-that-cannot-stand.md) |
| The same | 8062059 | [A sick node that the controller didn't test](sick-node-far-from-the-controller.md) |
| A delete got `FULL` with no overload | 8064558, 8067136 | [It waited for another claim's keep](stale-delete-waits-for-a-keep.md) |
| Space didn't come back once every event had finished | 8066484 | [A removed owner kept its copy](removed-owner-keeps-its-copy.md) |
