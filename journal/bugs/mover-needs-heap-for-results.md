# A mover fails on a file whose results don't fit its heap

Status: open

Harm: crash

Meanwhile: Give it a heap of twice the largest file.

**Found by** the tester of the archive's fixes, a model. It is new in 0.14.0.

**How it shows.** A file with 123M of results needed a heap of 160M. With 128M the mover failed, and the file stayed.

**Cause.** A mover now checks each file's CRCs, and `ArchiveFile` reads all the results at once.

**Test.** `MoverHeapTest`.
