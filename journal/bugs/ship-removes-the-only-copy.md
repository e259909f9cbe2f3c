# `--move-only --ship` deletes the only copy of a file behind a link

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** A run's folder was a link into the storage. rclone found each file already there, and evbuf then removed it through the link. None of 100 events was left.

**Cause.** Exit code 0 says that the storage has a file, but not that it is another file.

**Fix.** The file gives up its name before the command runs. If that name is then taken again, the storage is this very place, so the file stays and the mover fails. A file that is itself a link, or has a second hard link, is first replaced by a copy, since the command may overwrite its other name in place.

**Cost.** `{file}` no longer ends in `.h5` under `--move-only`.

**Test.** `ShipperTest.aFileThatALinkShowsInTheStorageStaysThere`.
