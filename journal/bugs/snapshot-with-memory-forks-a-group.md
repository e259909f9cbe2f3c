# A machine that is restored with its memory serves old data, if no running node heard what it has lost

Status: limit

**Found by** a model that audited the journal, and shown on real processes by another.

**How it shows.** B is down while A and C save fragments. C crashes, A is put back to a snapshot with its memory, and B returns. A and B serve without those fragments, and take other values for them, [until C returns](snapshot-overwrites-the-intact-holder.md).

**What is caught.** If a node that heard from A after the snapshot is running, its next packet [echoes](../decisions/dropped-puts.md#the-echo) how much A had synced, and A distrusts its disk. If that node is B, A acts on nothing that B sends.
Another neighbour's echo takes up to half a second once it reaches A, and A may serve meanwhile. An echo shows nothing once A has synced as much again as it lost.

**Why no fix exists for the rest.** Take a second history: at the moment of the snapshot A is paused, and C dies for good. Later A wakes, and B returns. If no other node has heard A since, every byte of A's and B's memory and disks is the same in both, and so is every message that they get.
So they act alike. In the second, one node has died and a majority is up, and they must serve. Refusing in both would let no group outlive any member's death.

Dropping the marker would catch only a snapshot that is followed by a restart of the process. Every restart beside a dead node would then need an operator.

**Tests.** `TwoHistoriesScenarioTest.aNeighbourThatHeardTheLostHistoryStopsTheResumedOwner` shows the echo, and `MachineSnapshotScenarioTest` the limit.
