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
