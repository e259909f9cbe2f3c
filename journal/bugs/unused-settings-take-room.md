# Settings that a run doesn't use take room in every replica

Status: fixed

**Found by** `RunsInAFullBufferScenarioTest.aRunThatTheGroupsHaveNoRoomForIsFullAndTakesChanges`, before any release had them.

**How it shows.** Of up to 200 runs that were opened on very small nodes, the last still got `FULL` once the buffer had drained.

**Cause.** Shares, head starts, partial streams, blocks and kept spans added 32 bytes to each run's record in each replica, beside 12 for stages.

**Fix.** Each of the six takes one byte until it is used. A run still waits if the open runs' records alone fill a node, until some are closed.
