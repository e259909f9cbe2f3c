# Resizing a node

**Problem.** To grow a node, an operator had to drain and empty it. That needs room on the others just when room is short.

| Option | |
|---|---|
| A larger `--capacity` grows the file at a start | A slip of the hand would take a disk for good, as a file can't shrink |
| Grow a running node | Its heap follows its capacity, so it must restart anyway |
| Copy into a new file | It needs the room of both |
| **Add segments to a stopped node's file** | Built. A start did so already, for old files without reserves |

The steps are: note the first size, write the last superblock at the new end, sync, and fill the gap. No byte of the old file changes, and a start ends the filling.
A crash in the second step can leave the third superblock blank. Every acknowledged round is in two of the three, so none is lost.

Any capacity from the first to the present one starts the node, so that a service's settings needn't change in step.

**The price.** The file keeps its size of segments. One that was made under 4G has the small ones, which pack fragments of a megabyte or more less well.
