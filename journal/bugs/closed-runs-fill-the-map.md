# Closed runs fill the map, and then no run opens

Status: open

**Found by** the operator's tester, a model.

**How it showed.** Runs without events were opened, had 1,024 subdetectors left out, and were closed. After 191 an empty buffer of 128M was full, and `run open` was refused for good. Plain runs reach that limit at about 63,000.

**Cause.** Every replica kept a closed run's leave-outs, and the map still does. The map is one item of a checkpoint, so it must fit a segment.

**Fixed:** the buffer. [Replicas drop them](run-control-wedges-a-full-buffer.md), so it stays empty and takes puts.

**Still open:** the map. Dropping the leave-outs there was rejected, since they are the only record of a run's gaps. The cure is to keep closed runs in items of their own, outside what every node and client holds. That has not been tried.

**Tests.** `AdminCommandsTest.closedRunsLeaveRoomForNewOnes` is expected to fail.
