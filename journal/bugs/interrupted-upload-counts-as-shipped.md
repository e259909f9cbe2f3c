# An interrupted upload counts as shipped

Status: fixed

**Found by** the tester of outside tools, a model.

**How it showed.** Ctrl-C on an archiver reached rclone 1.53 too, which gave up its upload and exited with 0. All 110 events were deleted, and the storage had none.

**Cause.** The command shared the archiver's process group, and only its exit code was looked at.

**Fix.** It runs in a session of its own, under a shell that fails if it gets a signal, as it does when systemd stops a unit. A session alone would have left commands running after their archiver was killed, so that shell also ends the session when the archiver's pipe closes. The case was repeated with a wrapper that exits as the old rclone does.

**Cost.** A command can't ask for a password on the terminal.

**Test.** In `ShipperTest`: `theCommandIsOutOfTheReachOfTheArchiversTerminal` and `aCommandThatExitsWithZeroAtASignalHasFailed`.
