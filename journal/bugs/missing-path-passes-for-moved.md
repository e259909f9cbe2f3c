# `--move-only` exits with 0 if its folder vanishes, or if a failing command removes its file

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** A spool was detached during a pass, which ended with 0 though ten files were left. And a command that began with `gzip {file}` failed for every file, with no error logged.

**Cause.** Any trouble with a path that was gone afterwards was taken for the work of another mover.

**Fix.** A failed command is always a failure. A file that is missed counts as moved only if its folder is still there.
A second tester, a model, then detached streams' volumes that the user had never written to, and saw a manifest shipped without a file that a failed command had removed. So a mover notes each volume on which it sees files, and [the command gets only a copy](ship-command-gets-the-only-copy.md).

**Cost.** A pass fails if another program removes a folder from under it. What a failing command leaves in the folder, such as a compressed copy, piles up with each try.

**Tests.** `MovingFilesTest.aCommandThatFailsAfterRemovingItsFileIsAFailure` and `aFolderThatGoesAwayDuringAPassIsAFailure`.
