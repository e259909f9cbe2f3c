# A machine that is restored with its memory serves old data until the other holder returns

Status: limit

**Found by** a model that audited the journal, and shown on real processes by another.

**How it shows.** B is down while A and C save fragments. C crashes, A is put back to a snapshot with its memory, and B returns. A and B serve without those fragments, and take other values for them, [until C returns](snapshot-overwrites-the-intact-holder.md).

**Why no fix exists.** Take a second history: at the moment of the snapshot A is paused, and C dies for good. Later A wakes, and B returns. Every byte of A's and B's memory and disks is the same in both, and so is every message that they get.
So they act alike. In the second, one node has died and a majority is up, and they must serve. Refusing in both would let no group outlive any member's death.

Dropping the marker would catch only a snapshot that is followed by a restart of the process. Every restart beside a dead node would then need an operator.
