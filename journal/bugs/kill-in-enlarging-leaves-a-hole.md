# A kill while a data file is enlarged leaves a hole in it

Status: open

**Found by** a tester of the fixes, a model. It came with the fix of bug 44.

**How it showed.** After the restart the file had 170 MiB, of which 128 were allocated. That a full file system would then stop the node is inferred.

**Cause,** as read in the code. `DataFolder.enlarge` sets the size before it fills the new part, and the next start sees enough room.

**What is left.** Record the enlarging only once it is complete, and finish it at the next start. That has not been tried yet.

**Tests.** None yet.
