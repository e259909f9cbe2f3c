# An upload outlives its mover, and removes what the next mover has stored

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** A mover with `--ship 'timeout 100 rclone copyto ...'` was stopped and run again. The second shipped the file and removed it. The first one's rclone then missed its source, and removed the stored file, which was then nowhere.

**Cause.** The command's guard killed its process group, where its comment said session. `timeout` makes a group of its own. The file's lock had ended with the mover.

**Fix.** The guard kills all of the session, and also when the command fails. A command can still escape, as another user or into a session of its own. So a mover leaves a file alone while any process names it.

**Test.** `ShipperTest.noUploadOutlivesACommandThatFailsOrTimesOut` and `aFileIsLeftToAnUploadThatHasOutlivedItsMover`.
