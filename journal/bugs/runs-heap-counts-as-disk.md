# With many open runs, a drained buffer stayed full

Status: fixed

**Found by** `RunsInAFullBufferScenarioTest`, once each run took 9 bytes more for its identity.

**How it showed.** A simulated node with 203 open runs in 24 groups had no event left, and 76 KB of room for new ones. It gave its fill as 99.2%, and went on refusing puts.

**Cause.** The disk's fill took the index's heap for its room on disk. For events the two are alike, but a run takes 2,280 bytes of heap and about 360 of disk in each group. So 10 MB counted as taken on a disk of 2.5 MiB. A full node resumes below 98.5%, which then needed 155 KB of room.

**Fix.** The index counts for no more than it takes on disk. That node's fill is then about 96%.

**Not tried.** Counting events by their checkpoints too. That is more exact, but moves every fill and every share.

**Test.** `RunsInAFullBufferScenarioTest.aRunThatTheGroupsHaveNoRoomForIsFullAndTakesChanges`.
