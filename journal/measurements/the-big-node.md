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

## A second round

`BigNode` takes one node through a fill, a rest and a drain in minutes: 32-byte fragments on tmpfs give the same index as
2 KB ones, at 17 times the real rate. [Checkpoints](../decisions/checkpoints.md) have their own entry.

**Pauses.** We had blamed mixed collections, and expected to need an index outside the heap. The log showed two other things.
The young generation never shrank when pauses were over their goal, since G1's floor of 5% of the heap was above our ceiling
of 32 MB. And the longest pauses came in pairs, every 5 s, just after a checkpoint: it pointed each saved event at a new chunk
object, so the collector had to scan 50,000 old objects twice. A fill to 91% and a drain, one run each:

| | Longest pause, ms | Over 20 ms |
|---|---|---|
| One array an event | 29 | 4 of 258 |
| A floor of 4 MB | 32 | 4 of 343 |
| And a goal of 6 ms, with 32 mixed collections a cycle | 19 | 0 of 530 |
| And events hold their chunk's number | 13 | 0 of 453 |

The floor of 4 MB made a restart 160 pauses long instead of 39, and 0.4 s slower, so it is 8 MB.

**Restart.** The 5.2 to 8 s were mostly the busy machine: on a calmer day the same code took 3.5 to 3.9 s from disk, and 7.1 s
when the cores were crowded again. Copying events instead of parsing them gained little, because the time goes
to fresh memory and the collector. Huge pages (6.1 and 6.3 s against 4.3 and 5.4), a full initial heap and tenuring at once gained nothing either.
Building the groups' indexes side by side did: 2.8 to 3.0 s against 3.5 to 3.9 in alternating runs. Of that, 1.3 s is starting two JVMs
and 0.6 s the collector.

**The cleaner again.** In a drain from disk it still took 19% of the loop, in steps of 3.5 ms on consecutive turns, to look
for survivors in segments that were empty a moment later. Unless space is scarce, a segment must now be sparse at two looks,
and a step walks 256 events instead of 4,096.

**Idle.** A third of the CPU went to looking at all 2,700 segments twice in each tick; a node that writes nothing now looks
twice a second. That left 2.1 to 2.5%, half of it the scrub, so the scrub was halved. This is a trade and no gain: a pass over 30 GB
takes six hours instead of three. Data normally stays for minutes, and every read checks it anyway. For its first minute or two
of rest after a start, a node still takes 3 to 6%, running cold code and compiling it.

**Claims from empty to full** cost the same, since a claim takes the head of a list. The heap can't be flat while the index is
in it: it is 1,080 bytes an event. Keeping the index of a deep backlog on disk would make it so, and would put a disk read in every retry.
