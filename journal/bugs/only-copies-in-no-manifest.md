# Only copies lie in files that no manifest lists

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** A folder was given up in mid-block. `--move-only` exited with 0, and 600 of 1,000 events were only in files that the manual called repeats.

**Cause.** Only an archiver in that folder turns its notes into a manifest, and the mover ignored them.

**Fix.** The manual's advice is gone. `--move-only` fails if notes remain that no archiver attends to. Failing for any notes would have failed every mover beside a running archiver, so an archiver changes the notes' folder each second, and the mover watches for that.

**Cost.** The mover waits up to 5 s. It also fails if the archiver is held up for that long.

**Test.** `ManifestTest.aFolderIsNotEmptyWhileItOwesAManifestThatNoArchiverAttendsTo`.
