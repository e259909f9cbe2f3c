# A manifest is shipped without its files

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** An archiver was restarted with `--ship` in mid-block. The storage got a complete manifest, but only 100 of its 1,000 events.

**Cause.** Only the mover looked whether a manifest's files had left.

**Fix.** The archiver looks too, and leaves the manifest beside them if they haven't.

**Test.** `ManifestTest.itIsShippedOnlyAfterFilesThatAnEarlierArchiverLeft`.
