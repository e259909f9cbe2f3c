# 48. Many left-out subdetectors, or many wide runs, hung every node

Status: fixed

**Found by** the events tester and one who followed up leads, both models.

**How it showed.** With 512 of 4,096 subdetectors left out and 1,500 half-built events, all groups lost their owners, also after a restart. So they did with 2,047 empty runs of 4,096 subdetectors.

**Cause.** Each report searched all leave-outs for every absent subdetector of hundreds of events, about 10^9 steps. And it made an array of counts for every run in every group, and then dropped all but one.

| Work of one turn | Bound now |
|---|---|
| Which subdetectors an event doesn't wait for, in reports, claims and applying a put | One bit set, kept for all the events that share it (`LeftOutSets`) |
| A report's counts by subdetector | Made only for runs that have late events, and only while the report has room for them. Runs without events are left out |
| A step of marks, time-outs or a discard | Fewer events in a run of over 256 subdetectors. All runs of a group together get about two steps a tick, and take turns |
| The last resort's quarter | It goes in such steps |
| A leave-out or close of many waiting events | Its steps name their events (`MarkEvents`, a new log entry). They used to stop at the first event that had to go on waiting, and one entry then did all the rest |
| A page of a read that selects little | 4,096 events, or fewer if they are wide. An empty page names the event to go on from |

**A cost that stays.** A change to a run still walks a group's waiting events in one turn, at a few steps for each. The index's memory bounds that.

**Cost.** A node's metrics have no series for a run until one of its groups has an event of it. For a wide run, the status counts late events in a smaller sample.

**Tests.** `WideRunsTest`, and the client's `ScanTest` for empty pages.
