# One node's failure destroyed the deleted file that another node of its process kept

Status: fixed

**Found by** a tester of the default layout, a model. It came with shared processes, and was in no release.

**How it showed.** A node's data file was deleted, so its process stayed to keep [what may be the last copies](../decisions/file-in-place.md). Then a second node of that process failed. The process exited, and the file was gone.

**Cause.** The first node that stopped ended the process.

**Fix.** The process stays while any of its nodes keeps a deleted file. The failed node stays down until the operator ends the process, and the log says so.

A crash still destroyed the file, as when another node exhausted the heap, and so did a failure in the second that an idle node takes to notice. So `evbuf server` keeps each node's file open too. If the process ends by anything but SIGTERM while one is deleted, it starts an idle process that keeps the file, and logs the same advice. The nodes stay down until the operator ends that one. [A limit is left](deleted-file-needs-a-process.md).

**Tests.** `ServerIT.aDeletedFileOutlastsTheFailureOfAnotherNodeOfItsProcess` and `aDeletedFileOutlastsACrashOfItsProcess`.
