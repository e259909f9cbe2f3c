# A restarted server ended the process that kept a deleted file

Status: fixed

**Found by** a tester of [the fix for crashes](shared-process-drops-a-deleted-file.md), a model.

**How it showed.** Three nodes' files were deleted, and their process stayed to keep them. Only `evbuf server` was killed and started again. The nodes came up on empty files, and none of 300 saved fragments could be read.

**Cause.** A new server ends the node processes that a killed one has left, and didn't look at what they had open.

**Fix.** If one of them has a deleted data file open, the server logs how to get it back, and waits until the operator has ended that process. It waits likewise for the idle process that keeps a file after a crash, which it knows by a variable in its environment. Meanwhile it starts and ends no node. To exit with the advice was rejected: someone would have to start the server again, unlike in the other cases.

**Test.** `ServerIT.aDeletedFileOutlastsARestartOfItsServer`. `aNodeThatCannotStartKeepsNoOtherOfItsProcessDown` relied on the bug, as it deleted an orphan's data file. It now spoils the lock file.
