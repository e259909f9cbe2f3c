# A mover fails on a file whose results don't fit its heap

Status: fixed

**Found by** the tester of the archive's fixes, a model. It was new in 0.14.0.

**How it showed.** A file with 123M of results needed a heap of 160M. With 128M the mover failed, and the file stayed.

**Cause.** A mover checks each file's CRCs, and `ArchiveFile` read all the results at once, twice: as values, and as one of the tables.

**Fix.** Results are read as fragments are, through a `DatasetWindow` of 4 MiB. A dump's check of its files gains the same.

**Test.** `MoverHeapTest`, which was expected to fail.
