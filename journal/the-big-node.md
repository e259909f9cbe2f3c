# A node that holds ten minutes

The goal for a node with 14.4 million fragments: under 1.5 GB resident, no pause over 20 ms, serving within 5 s of a
restart, and under 2% of a core when idle. We filled a real 35 GB node with 2 KB fragments. All figures are from a
32-core machine with a load average of 25 to 100, so the times are on the slow side.

**It refused puts at 30 GB.** The index could use half of a 1,034 MB heap, less a quarter for deleted events, and a class
histogram showed 1,112 bytes an event. Packing length and position into one word and merging the arrays would have saved
a fifth, at the price of clarity in the most used class. Instead the index now gets four fifths of the heap beyond a fixed
96 MB, and the heap is smaller (938 MB), since G1 grows to its ceiling and the rest of the process takes 450 MB. With a
full retry window of deleted events the node then filled its disk, at 422,000 events, and peaked at 1.43 GB resident.

**Pauses** were spent copying new index entries, often several times. With a young generation of 32 MB and tenuring after
one copy, the 742 pauses of a fill's first seven minutes were at most 17 ms. The goal is missed while a backlog drains:
3 of 1,318 pauses took up to 26 ms, and 37 of 232 took up to 51 ms when a node was drained from 100% just after a restart.
The longest were mixed collections. A higher `G1MixedGCCountTarget` is the next thing to try; an index outside the heap
would end them.

**The cleaner took 36% of the CPU during a drain.** A pass walks the whole index to find what lies in a few segments, and
the front of a draining backlog always has sparse segments, so passes ran back to back, to save bytes that were about to
be deleted. A reverse index would cost memory on every node. Now passes rest in proportion to the index, unless space is
scarce.

**A restart took 7 to 9 s** with 430,000 events. A wall-clock profile put a third of the recovery in reading the
checkpoint one small chunk at a time, and a quarter in linking events in hash order, with a cache miss for each. Reading
16 chunks at once and linking in the order read brought it to 5.2 to 6.2 s, and once 8 s. Transparent huge pages doubled the collector's pauses
and gained nothing; a full initial heap gained about as much as the noise. What is left is starting two JVMs (the first
works out the flags) and building the objects.

**An idle node took 2.5 to 4.5% of a core,** and 6% when full. Our first guess, that nodes kept each other syncing by
saving witness marks, was wrong: only entries and votes raise a mark. It was wake-ups, 150 to 220 a second, nearly all for
heartbeats and their answers, and on the full node the scrub. Groups now rest (70 to 95 wake-ups a second; 1.5% with 5
nodes and 1.8% with 20), and the scrub reads 3 MB/s instead of 20. Resting goes by the node and not the group: in a large
cluster a group may get no entry for seconds in mid-run, and a frozen owner would then have stalled its next range for
1.2 s. For its first minutes a node takes more, for the compiler.

A node with 17 million tiny fragments still took 13% at rest: the scrub was paced by bytes alone, and each tick summed
over all the checkpoint's chunks. With the scrub paced by fragments too, and running totals, it takes 2.5%.
