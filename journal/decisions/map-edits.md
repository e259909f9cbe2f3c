# Following the map by its edits

Opening a run got slower as runs added up, and concurrent callers were refused with "the controller is busy". Every open or close
walked, encoded, sent, decoded and indexed all the runs, and an order that came during a commit was turned away. The same whole map,
320 KB at 500 nodes, went to each client after each edit of a repair.

Now nodes keep their last 512 edits and serve those, an order is answered with its run's record alone, runs are found by binary
search, and waiting orders share the next edit. A node that lacks the edits still sends the whole map. A difference between two
arbitrary versions was rejected: it can't express what a salvage undoes.

`RunChurn`, on three nodes of a busy 32-core machine; single runs, in ms:

| | Before: 1,000 runs | 3,000 | After: 1,000 | 3,000 | 6,000 |
|---|---|---|---|---|---|
| One open | 11 | 32 | 11 | 9 | 5 |
| One close | 100 | 159 | 89 | 92 | 48 |
| 15 opens at once | 291 | 596 | 38 | 20 | 11 |
| 90 opens at once | 2,607 | refused before 2,000 | 126 | 55 | 51 |

Going further showed another limit. At 18,000 runs nodes with a heap of 448 MB filled it: each replica kept 1.1 KB of empty indexes
for every retired run. With those shared, one open still took 5 ms at 35,000 runs, though 330 at once took 0.4 s against 0.1 s at
first, and near 40,000 a close timed out, probably for lack of heap again. Each replica still keeps a retired run's record for ever,
and it counts against no limit.

The controller's own work at 500 nodes, timed on a model of their reports, after compiling: 4 ms to decode a second's reports, 3 ms for
a plan that finds nothing, 2 ms for a status of 1 MB, and 7 ms to plan the repair of one node or 37 ms for ten. That is about 1% of a
core, so it was left alone. One node's repair is 12 KB of edits in all. None of this was timed on a two-core machine.

## The controller's rules, as of 0.12.0

- The controller is founded on one node. It lays out the first groups only once it has all its own replicas.
- A controller that has [given a witness up](../../server/rollback.md) first skips many versions, so that its map replaces any of the history that it lacks.
- A report that it doesn't take directly goes round through neighbours (`ReportRelay`).
- Every order, to it or to another group or node, needs a ticket. That keeps a late send from undoing a later order (`Tickets`). One that was overtaken has the next turn (`OrderTurns`). A stock Redis client's order is taken to be as old as its connection (`RecentOrders`).
- It hears of a group's members only from the owner. So salvage, the status and orders on absent nodes judge a majority by the replicas' logs (`GroupLogs`).
- For the same reason a group's record keeps the nodes that were dropped from its target, until a majority has the newer map. Only then may such a node empty its disk unasked, or leave the map.
- A run takes a new group only once its founders have reported it. One that loses its majority for good before any run has it is founded anew.
- It lists every run there ever was, packed in pages of 256 (`RunPage`, `LeftOuts`).
- It commits each change as a small edit, and sends that to all nodes. A node that misses an edit asks a peer. Orders that arrive during a commit share the next.
- At the full rate, neighbouring slots get their ranges within a millisecond of each other. So a node's groups must sit far apart, and repair and
  balancing give it those that sit farthest from its own. A group's slot follows from its number, which lets runs share one list.
- A run's record has its judges (`JudgeChoice`). Repair and balancing keep a slot's three groups apart (`Partners`).
- Balancing evens out replicas, owners and first followers. It does so for the groups of open runs first, so a node that is added during a run takes its share.
- Balancing moves a replica only where it fits. A move whose learner runs out of room is called off, if its leaver may stay (`NodeRoom`).
  So is one that would leave behind a damaged copy of what no member can read.
- Repair starts at once when a node returns under a new identity. A new replica goes even to a full node, where it gets freed room before new events do.
