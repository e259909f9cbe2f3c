# 25. Fresh seeds still fail

Status: open

**Found by** an audit of the history: 100,000 seeds had never passed on one commit. They still haven't.

| Commit | Seeds | Failed | What came of it |
|---|--:|--:|---|
| `ee5323e5` (0.7.0) | 20,000 from 8000000 | 14 | Young groups, a forgotten learner, a wrong fill level, and a fault of the simulator's operator |
| `423b7c13` | The same | 5 | The last three of those |
| `cc2bdaca` | 20,000 from 8020000 | 3 | A retry that got `FULL`, and two rules of the simulator |
| `9e758a8b`, with half-dead nodes | 20,000 from 8040000 | 24 | Five bugs of the product, and one rule |
| `db5e9e5e` | 12,000 from 8060000 | 6 | Open |

**What is left.** None of the six has been traced. No check found a loss or a changed value in them.

| How it shows | Seeds |
|---|---|
| Under load, some groups never get all their members, beside a node that can't send or can't send data | 8060282, 8061486, 8062059 |
| A delete gets `FULL` with no overload | 8064558, 8067136 |
| Space doesn't come back once every event has finished | 8066484 |

A guess for the first: the controller still places replicas on such a node, from which no peer can fetch.

**Tests.** In `TrialTest`, `aRepairEndsBesideAHalfDeadNode`, `aDeleteGetsNoFullWithoutAnOverload` and `spaceComesBack` each run one of them, and are expected to fail.
