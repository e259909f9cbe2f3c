# A stopped mover hid the file that it was shipping

Status: fixed

**Found by** the tester of the archive's fixes, a model. No release had it.

**How it showed.** After Ctrl-C on `--move-only --ship`, the printed reader found none of 500 events until another mover had run.

**Cause.** A file now gives up its name before its upload, and the temporary name didn't end in `.h5`.

**Fix.** That name keeps the extension. Renaming the file back at the exit would not have covered a kill.

**Test.** `MovingFilesTest.readersFindTheFileOfAMoverThatWasStopped`.
