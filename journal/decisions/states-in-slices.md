# States in slices

**The problem.** A repair gave a new replica its group's index in single turns. The owner encoded all of it at once, and the receiver compared, sorted, linked and retained all of it at once. A group of ten minutes has 15,000 events and 20 MB.
Timed alone, encoding took 19 to 175 ms and installing 29 to 210 ms, and a node counts as saturated at 180. Giving up a replica, and the cut of a checkpoint of everything, also went through every event in one turn.

## The sender

A checkpoint already wrote one instant over many turns: an item that it still owes is written just before it changes. `Image` is now that rule, and both a save and a copy for a peer are one.

| How to know what is owed | Verdict |
|---|---|
| A mark in each item | 4 bytes an event, and one transfer of a group at a time, so a stalled learner would hold up a voter |
| A cursor in key order | Deleted events and finished numbers have no such order |
| Send the checkpoint's chunks from the disk | [Pins segments](index-memory.md) on a full disk |
| **A bit for each place of each chunk** | Chosen. Every item is in one chunk, and places are never reused. It begins with work for each chunk, and any number can run at once |

Runs, counters, rulings and tallies are touched after they change, so they are still written at the start. That goes by the runs and blocks, and not by the events.
A save can now owe whole chunks too, so a checkpoint of everything no longer moves each item at its cut.

## The receiver

It reads each piece as it comes, as before. It then compares, links and retains a chunk's worth in each turn, and takes the state over in one short step. The old state releases its payloads afterwards, in slices too.
Nothing durable changes before that step, so a crash on the way is the same as a lost piece. What is new is that the replica lives on meanwhile:

| Meanwhile | Rule |
|---|---|
| It fetches, moves or fails to read a payload | The new state follows each move. It may have told its owner that it holds that payload |
| It applies an entry, or is discarded | The install is given up |
| The term or the room changes | Both are asked again before the last step |
| The owner offers again, which it does after 2 s | Declined, or a large state would never be finished |

A slice in each tick was the first idea, since it would have replaced the learners' pace. By arithmetic a group of 500 MB would then take 50 s, by when a busy log has left it behind. So there is one in each turn, and a turn each millisecond.

A salvage still compares a survivor's events with the heir's in one turn.

## What it gained

Seven nodes on 32 cores held 840,000 events of 40 fragments of 16 bytes, with 18,000 leases and 1,400 events/s from 400 readouts. One was killed in a burst. The runs alternated, and ended 30 s later without their check.
A patch in both builds logged each long turn and sampled its stack, since the nodes' own count ends at 100 ms. The second build also had [the running totals](running-totals.md), which no sample of the first points to.

| After the kill | Before | In slices |
|---|---|---|
| Longest turn, ms of CPU | 121, 112, 110 | 31, 25, 39 |
| Turns over 15 ms | 269, 177, 246 | 218, 18, **305** |
| Longest put, ms | 336, 341, 360 | 182, 170, 249 |

So puts were far from 2 s before, too, on nodes with cores to spare. On four cores for nodes and load together, the old build collapsed in the repair, at 5,600 events/s; it had refused puts in bursts before.

Most long turns that were left built requests for payloads. A request took 1 MB of keys and values, which is 25,000 such fragments, but an answer holds 4,096. It now stops there.

## Checks

`CheckpointTest` compares overlapping copies with the state at their starts, through random changes and saves. `AdoptionTest` bounds each slice, and fails if moves aren't followed.
`StateSlicesScenarioTest` cuts the receiver's power at six moments, and kills the owner. With the planted bug `SENDING_A_STATE_OF_TWO_MOMENTS` the simulator finds that replicas differ.

Of 330 seeds, 328 installed a state, 50 changed an event that a copy owed, 4 moved a payload during an install, and 2 gave one up. Seeds 336 and 375 failed in the drain beside two stuck runs, as they did before this change.

## Not done

**The heap.** The receiver still [needs both states at once](../bugs/state-is-copied-whole.md).

**A learner's new payloads.** While a learner is filled, [every member gets each payload at once](packets-are-the-limit.md#what-is-left). It could get bare entries until it has caught up.
But with a backlog it would then fetch those same bytes by key, at a higher cost, while the group is short of a voter for longer. That was reasoned, and not tried.
