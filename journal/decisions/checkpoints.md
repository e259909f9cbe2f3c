# Checkpoints that don't stop the loop

## The problem

In an overload checkpoints took 23% of the event loop, and 4 to 4.9 bytes were written a payload byte. Closing a run over
a full index stopped a node for over a second. `BigNode` shows both on one node: its readouts drift 250 events apart, so
that 10,000 events are half built, or it leaves 430,000 events one fragment short and closes the run.

There were three causes. A cut wrote every changed event at once. It wrote each through 130 checked calls on a buffer.
And a cut was due after 4,096 changed events, so with more than that half built, each few fragments bought a new copy of
a whole event.

## Options

| Option | |
|---|---|
| Write changed events ahead of the cut, and what has changed again at the cut | Safe by construction, but half-built events are exactly those that change again: the pause stays, and they are written twice. Not built |
| Save only the fragments that came since the last checkpoint | Fewest bytes, but a new kind of item, and an event would live in many chunks. Not built |
| Hand a frozen copy to another thread | The copy is the cost, and the core has no threads. Not built |
| Cut at once, write afterwards, and write an event early if it is about to change | Chosen |

The cut swaps one list. The rest is written half a megabyte for each round of the disk, so it needs no timer and can't
outrun the disk. The price is a rule: an event is touched *before* it changes. `CheckpointTest` and the simulator hold
the code to it. Runs and counters are few, and are written at the cut.

An event's fragments became one array in the stored layout, so writing or loading one is a copy. The count of changed
events no longer calls for a cut; a large checkpoint instead waits until the log is 32 times its size, or 1 GB.

Closing a run, leaving a subdetector out, marking a span, and the end of many timeouts or retry windows each changed any
number of events in one entry. The owner now does each 2,048 events at a time, with entries that already existed.

## Result

One node on tmpfs, on 12 shared cores. Runs alternate between `f136e43` and `1061a24`, which also has a faster put path.

| | Before | After |
|---|---|---|
| `put:40000:2048:40:250:3000`: bytes written a payload byte | 1.48, 1.48, 1.48 | 1.05, 1.05, 1.05 |
| ... the node's CPU, s | 24.9, 21.4, 27.4 | 13.9, 13.3, 12.7 |
| ... put p99, ms | 309, 285, 537 | 12, 10, 8 |
| `put:430000:32:39:0:30000 close`: longest wait for the loop, ms | 1,360, 954, 1,188 | 22, 22, 12 |
| ... longest collector pause, ms | 112, 73, 92 | 10, 10, 9 |

With three copies, 1.48 is 4.4 bytes a byte, as in the overload, and 1.05 is 3.15. In `steady` at 4,000 events/s checkpoints are
now 1.1% of the loop, and applying entries 5.2%, half of it for puts. A cache in front of the index's hash table might save
3 µs an event, and was not built.

## What is still done in one step

Sending a group's state to a new replica, installing it, and marking the oldest quarter of a buffer that is stuck full.
The first two cost a copy of one group's index, 16 MB on a 35 GB node with 24 replicas; they were not timed.

## The rules, as of 0.12.0

A checkpoint saves the events that changed since the last one, for all groups and as of one instant. It is written afterwards, a slice
with each round of writes, so it doesn't stop the node. If an event is about to change before its slice is written, it is written first.

An event's old copy stays until under a third of its chunk's bytes are current. A restart builds only the newest copy, and none of an event that
has been forgotten, so it needs no more heap than the running node did.

Checkpoints live in the same file as the log. So there is no rename or folder sync to get wrong, and nothing else can fill a node's disk.
