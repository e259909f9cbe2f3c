# One node's failure destroyed the deleted file that another node of its process kept

Status: fixed

**Found by** a tester of the default layout, a model. It came with shared processes, and was in no release.

**How it showed.** A node's data file was deleted, so its process stayed to keep [what may be the last copies](../file-in-place.md). Then a second node of that process failed. The process exited, and the file was gone.

**Cause.** The first node that stopped ended the process.

**Fix.** The process stays while any of its nodes keeps a deleted file. The failed node stays down until the operator ends the process, and the log says so.

**What is left.** A crash of the process still destroys the file, as when another node exhausts the heap. So does a failure in the second that an idle node takes to notice the deletion.

**Test.** `ServerIT.aDeletedFileOutlastsTheFailureOfAnotherNodeOfItsProcess`.
