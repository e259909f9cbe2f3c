# `dump` gave nothing from a file that had lost its end

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A file of 128M was cut to 120M. The dump wrote none of its 1,000 intact events.

**Cause.** The dump made the same check of the size as a starting node.

**Fix.** The dump reads the missing end as zeros, even if the cut is within a block. It says that the end is lost, exits with 1, and releases nothing.

**Not chosen.** A node could pad the file and repair itself. But a short file is usually an unfinished copy, which is better made again.

**Tests.** `DataFolderCommandsTest.aFileThatHasLostItsEndIsDumpedButNotReleased`.
