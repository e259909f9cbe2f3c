# Archivers remove each other's drafts

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With their clock 11 minutes ahead of the files' times, two archivers shipped almost nothing.

**Cause.** A draft's age was taken from the archiver's clock, and allowed no time for a long upload.

**Fix.** The age is taken from a new draft's time, and a draft's name says how long its upload may take.

**Test.** `ArchiveFolderTest.aDraftStaysForAsLongAsItsShippingMayTake`. The wrong clock was tried only on real processes, with libfaketime.
