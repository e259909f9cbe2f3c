# A kill while a data file is enlarged leaves a hole in it

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of bug 44.

**How it showed.** After the restart the file had 170 MiB, of which 128 were allocated. That a full file system would then stop the node is inferred.

**Cause.** `DataFolder.enlarge` sets the size before it fills the new part, and the next start saw enough room.

**Fix.** The filling is now part of every start, until a file in the folder says that it is complete. It writes only blocks that read as zeros, so it also mends a hole that 0.7.0 left and has since put data around.

**What was rejected.** Filling before the size is set: a crash would then leave zeros where the last superblock belongs, which may be the only record of a round.

**The first making of a file** has no such fault. It fills and syncs a draft, and only then gives it its name. Its test now counts the blocks too.

**Cost.** A file that 0.7.0 has enlarged has its added part read once.

**Tests.** `DataFolderTest.anEnlargingThatWasCutShortIsFinishedAndKeepsWhatWasWrittenSince` and `aFileThatIsEnlargedTwiceHasNoHole`.
