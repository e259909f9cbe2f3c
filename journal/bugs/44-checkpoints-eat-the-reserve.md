# 44. Checkpoints use up the reserve for claims

Status: fixed

**Found by** the storage tester, a model, in three ways.

**How it showed.** With no fault, a full buffer of wide, half-built events gave no claim and closed no run. After a restart no group elected an owner.

**Cause.** The next checkpoint's size was a guess, and nothing could be written once the guess had been too low.

1. A changed event's old copy stayed on disk, as live bytes. So the index could take three times its size, with a reserve for once.
2. The changed share of the index was counted in items, so wide events among narrow ones counted for little.
3. The credit for new events came from free space that didn't yet show the checkpoint that was due.

**Fix.** One rule replaces the guesses: room for a checkpoint of everything is always free, and the index is charged twice its size when an entry that
grows it enters the log. Chunks had shared segments with payloads, so rewriting them freed nothing for certain. They now have their own, which makes
the free and the index segments together a sum that no checkpoint changes. When old copies are in the way, a checkpoint writes everything. Claims and
deletes may go a segment and a half below all that is admitted, as the first segment that they close may stay taken.

That also ends the twins. Copying forward, fetched payloads and marks change events unpaid, which the reserve now covers. A long stream name and
failed claims grow an event when nothing may be refused, so each held event pays for them from the start. The results that a full buffer takes
are bounded by its replicas' room.

**Getting out.** A start finds whether a file has its reserves, and enlarges one that hasn't. The sample, of 128M, grows by under half, and drains.

**What failed.**

- Budgeting three times the index, with mixed segments, was dropped on paper. It costs a third of the events where the index dominates, and
  a rewrite still leaves its garbage between payloads.
- Letting an overfilled file drain in small steps was dropped too: a follower can't tell how much an entry will change before it has taken it.
- The first version asked for checkpoints without end when a test's events were a sixth of a segment, and so wasted more than the allowance.
  A checkpoint of everything now never asks for another.
- One scenario's index of 800 half-built events no longer fitted its disks of 40 segments, by about ten events. They now have 42.
- The busy signal then fell too soon in two scenarios. In one, the open segment of copies made the fill swing by a segment. In the other, which had
  passed by luck, events waited at their readout for credit and so were in no figure. A warning now outlasts both.

**Cost.** One node, filled until it had refused four times:

| Capacity | Events | 0.6.0 | Now |
|---|---|--:|--:|
| 128M | 40 x 2 KB | 1,000 | 1,000 |
| 512M | 40 x 2 KB | 5,560 | 5,510 |
| 2G | 40 x 2 KB | 23,550 | 23,620 |
| 256M | One fragment of 4,096 | 1,289 | 1,320 |
| 128M | 1 x 100 bytes | 128,993 | 228,445 |
| 128M | 4 x 100 bytes | 97,800 | 72,460 |
| 128M | One fragment of 40 | 46,400 | 37,112 |

So events of a few hundred bytes lose up to a quarter, mostly to what each now pays in advance. A third segment may be open, and so in memory. Each replica decodes a put's table once more, and looks up each row's event. A node that is full
writes its whole index whenever old copies have taken what puts would need next.

**Not covered at first.** Opening a run or leaving out a subdetector added to the index without asking for room, so thousands of them
on a small, full node could take the reserve. [That is fixed too](run-control-wedges-a-full-buffer.md).

**Tests.** `SpaceScenarioTest`, `OverfilledDataTest` and `CheckpointTest.noEventOutgrowsWhatIsSetAsideForIt`. In the simulator a start that would
have to enlarge its file fails the seed.
