# The simulator's operator ends a trial when it reads a disk that has no intact superblock

Status: open

Harm: test

Meanwhile: Such a seed fails with `UnusableDiskException` from `OperatorOnCall`. It shows no fault of a node.

**Found by** a sweep of about 20,000 seeds, in which 724332, 735942, 736587 and 737336 do so.

**Cause.** Once a group has given up a witness, the operator opens the disk of each node without usable room. In the two seeds that were traced, it did so in the instant in which a node started.

**Test.** None yet. Those seeds show it.
