# Files beneath an unmounted volume, or in a folder named `s3:`, count as archived

Status: fixed

**Found by** the site's tester, a model.

**How it showed.** The archive's volume was unmounted and mounted again. The 300 events in between were deleted as archived, and their files lay hidden beneath it. `--out s3://bucket` made a local folder.

**Cause.** The archiver made whatever folders its path lacked.

**Fix.** [Known volumes must be mounted](../decisions/absent-volumes.md), before and after each file. That holds for `dump` and `--move-to` too. No path of any command may be an address. At first this missed [links in fstab](fstab-volume-behind-a-link.md) and [users without a home](archiver-forgets-its-volume.md).

A run's or stream's folder on a volume of its own could not be written at all, since no rename crosses volumes. It now has its own `.partial`.

**Tests.** `VolumesTest`, `LocalPathTest`, `DumpTest.noCommandTakesAnAddressForAFolder` and `MovingFilesTest.aRunOrAStreamMayLieOnAnotherFileSystem`.
