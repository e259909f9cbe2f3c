# The status takes its rates from whole seconds

A steady 50 events/s read as 21 to 74. A rate was the difference between two reports of each node, two
or three seconds apart. A run's ranges go to one node at a time, and each node reports at its own point
of the second, so the windows overlapped or left gaps just where the events were. The same short window
made a slow farm "catch up" whenever a batch ended, and made one event every 5 s look like a stop.

Those differences came from ledgers, which move with their groups. That had already failed once: after a
node was frozen for 24 s, rebalancing touched every node, and the status said "Data is not flowing"
while the buffer drained. The patch, an estimate from fragments during handovers, is gone with the rest.

| Option | Why not |
|---|---|
| A 10 s window in the monitor | `evbuf status` would take 10 s, and the edges can still be off by a second in ten. |
| Each node reports a smoothed rate | The reports still differ in age: about 4% of noise at 50 events/s, by estimate. It is also slow to show a stop. |
| **Each node reports its last 19 whole seconds** | Chosen. |

Owners count events as they apply them, so nothing moves with a group. Seconds are cut by the nodes'
clocks, and the monitor lines them up by their age, so a wrong clock costs at most half a second of
alignment. The counts are varints: 228 bytes when idle, in a report of about 2.5 kB, which the controller
passes on unread. One sample is now enough, so `evbuf status` no longer waits 1.5 s.

On five nodes of one machine, the first three seconds of a run at 50 events/s read too low (6 and 9); a
series that has only just begun is now divided by its own length. Every later sample read 50, through a
node's kill, and a farm at 80% stayed "too slow" from the moment that its backlog was 2 s old.

Events were counted twice while the old owner's last report and the new owner's both had a group. A
ledger for each group and run would multiply a report's ledgers by eight. Instead a new owner itemises
only the groups that it took in the last 5 s, and the monitor subtracts those that an older report has.

A subdetector was named only from events 1 to 4 s old. A full buffer has none, and a failover loses log
time, so old events looked that young again. Now only events of the present term count as late. Older
ones are "stuck", and name a silent subdetector only if no event has been complete since.
