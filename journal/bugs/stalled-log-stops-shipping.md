# A stalled log stops shipping

Status: fixed

**Found by** the tester of outside tools, a model.

**How it showed.** With the log a full pipe, `rclone -v` hung at each file, and no event was archived.

**Cause.** The command wrote straight to the archiver's standard error.

**Fix.** Its output goes through the archiver's log, which never waits.

**Test.** `ShipperTest.theCommandsOutputGoesThroughTheArchiversLog`.
