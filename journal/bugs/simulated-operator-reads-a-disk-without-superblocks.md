# The simulator's operator ended a trial when it read a disk that had no intact superblock

Status: fixed

**Found by** a sweep of about 20,000 seeds, in which 724332, 735942, 736587 and 737336 failed with `UnusableDiskException` from `OperatorOnCall`. It showed no fault of a node.

**Cause.** Once a group has given up a witness, the operator opens the disk of each running node that distrusts it. In the seed that was traced again, rot had since taken that disk's superblocks.

**Fix.** Such a disk counts as unreadable, so the operator empties it, as the node's own message would tell a person to.

**Test.** `OperatorOnCallTest`. With this fix alone on commit `9de33592`, the four seeds pass.
