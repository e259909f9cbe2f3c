# Two shipping movers in one folder lost a file

Status: fixed

**Found by** the tester of the archive's fixes, a model.

**How it showed.** Two runs of `--move-only --ship` overlapped, with the manual's rclone command. The second shipped and removed the file that the first was still uploading. The first upload then failed, and took the stored copy with it.

**Cause.** A file under its temporary name passed for that of a killed mover.

**Fix.** A mover locks a file while it ships it, and others leave it alone.

**Test.** `MovingFilesTest.aMoverLeavesTheFileThatAnotherIsShipping`.
