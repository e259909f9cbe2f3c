# The controller restores forgotten runs from the groups

## The problem

A salvaged controller could [lack a run](../bugs/salvage-forgets-a-young-run.md) whose events survived. It could also lack a close, or some revisions, in which case groups ignored the next ones.

## Options

They were weighed by reading the code, and only the last was built.

| Option | Why not |
|---|---|
| A node saves its map before it acknowledges a run's first entry | A run's first puts would wait for that, and for the map to reach each follower. It doesn't help if the controller's heir is another node, or if a witness was given up |
| Each group stores the run's whole list of groups | Thousands of numbers for each run, in each of thousands of groups |
| The salvage command rebuilds the runs | Groups may return after it has ended |
| Nodes report what their replicas know and the map lacks | Chosen. A cluster whose controller has never lost history compares nothing |

## What it took

- **The list of groups.** Each group knows only its own slot. The first version waited for every group's owner, so it restored nothing while one was stopped, and the bug's own test still failed.
  But a run with as many slots as there are groups has them all, in their usual order. Only another kind of run waits now.
- **Gaps.** A group that starts empty takes its gaps from the map, which lacked the run. So a restored run has a revision above 2^24, and a salvaged group that first learns of it then stores a gap.
- **Settings.** Where the map has the run, its settings stand, since nothing tells a forgotten change from one that is newer than the salvage. Leave-outs are only in the map, so forgotten ones stay undone.

On six real nodes, two survived whose maps lacked a run of 200 events. It was restored, 132 events were delivered, and the other 68 were in gaps.

## What is left

- A number can be reused only [once every group that knew it has been salvaged](../bugs/run-number-reused-after-a-salvage.md) without it. Its events are then set aside if their nodes return.
- A forgotten run that was closed and has left no event isn't restored. Its groups still refuse puts if its number is opened anew.
- A restored run's summary starts at its restoration.
