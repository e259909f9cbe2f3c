# An overload that levels off

**Problem.** Past capacity, finished events fell to half for the first seconds. The model's test [passed by its seed](../bugs/overload-model-passed-by-its-seed.md).
A full buffer at 1.3 times its farm's rate lost 47% of the events, where 23% had to go. The aim was 90% of the capacity over a minute.
**The model reaches about that. Real nodes miss it by far, and in the last runs did no better than before.**

## Causes, and the changes

1. **New puts crowded out those under way.** They had a slice of each turn, while entries shared one with the workers. So the whole window lay in the followers' sockets,
   claims waited behind it, and the owner's queue had nothing to put in order. Entries now get up to four slices.
2. **Saturated nodes lent each other groups.** They no longer do.
3. **The window narrowed for any old ready event,** even with no farm. Now `PutWindow` narrows only while quicker commits would help: workers are short of their share,
   and their claims take longer than their handlers. It starts when the node is busy or full, and stops wherever they keep up.
4. **A full buffer forgot whom it had refused.** When room came, a lagging readout began events that the others had given up. Those never left, and took the room.
   `RefusedEvents` now refuses such an event for 5 s, unless the first readout sends again. An event also counts as begun from when it enters the log, not from its commit.

## In the model

`OverloadModel`, 20 s, without lending. It held 2,400 events/s and not 2,600. It now holds 2,600 and not 2,800. `2451f366` has the switches.

| At 4,800 events/s, two or three seeds each | Finished a second | Saved fragments in whole events, % |
|---|---|---|
| The old rules | 1,952; 1,883; 2,090 | 99; 94; 96 |
| *Hasty:* workers stop yielding when the node is busy, and their debt is forgiven. No narrowing | 1,449; 1,688 | 84; 92 |
| Hasty, and 8 MB when busy | 2,065; 2,170 | 100; 100 |
| From here on no narrowing, and the standing credit stays. Hasty, two slices for entries | 2,131; 2,152 | 97; 97 |
| Hasty, four slices | 2,492; 2,448 | 100; 99 |
| Hasty, ten slices | 2,506; 2,470 | 100; 96 |
| Hasty, four slices, and readouts may run ahead | 1,915; 2,037 | 75; 79 |
| Four slices alone | 2,390; 2,395 | 96; 98 |

Keeping the standing credit gained by itself: 1,797 and 2,033 against 1,507 and 1,962. Haste gains 3%, and was left out, since workers yield for the sake of bursts.
With four slices and haste, `FlowModel`'s put p99 moved by −16 to +11% in two seeds each of `LATE_FARM`, `KILL` and `STOLEN`, and no put went unsaved.

| As chosen, but with a floor of 4 MB; seeds 1 to 6 | Finished a second | Of 2,600, % |
|---|---|---|
| 5,200 events/s | 2,310 to 2,418 | 89 to 93 |
| 3,400 events/s | 2,532 to 2,578 | 97 to 99 |

At 3,400, an earlier form finished 2,218 and 1,444 with lending, and 2,432 and 2,544 without.

| A full buffer, 1,300 events/s for a farm of 1,000; one seed | Whole events a second, before | After |
|---|--:|--:|
| Readouts in step | 1,015 | 1,023 |
| Up to 0.5 s apart | 580 | 1,017 |

## On real nodes

Two clusters of three nodes ran side by side, each with its load on 16 cores of an AMD EPYC, with 4 GB a node in memory. Eight workers had 256 slots each.
The capacity is that of a closed loop in the same run. These are single runs, on a host that withheld a few percent of the time.

| At 20,000 events/s; four slices unless it says otherwise | Capacity | Finished a second, in each 8 s | Largest backlog |
|---|--:|---|--:|
| The old rules, with lending and one slice | 6,600 | 3,900; 3,700; 3,000; 7,400 | 15,000 |
| No narrowing | 6,700 | 3,800; 3,800; 1,900; 2,900 | full |
| Hasty, and 8 MB when busy | 6,200 | 3,200; 4,300; 4,000; 4,500 | full |
| The same with one slice | 7,400 | 4,300; 3,700; 4,000; 4,300 | 40,000 |
| The old narrowing | 6,800 | 4,000; 5,900; 5,600; 5,200 | 18,000 |
| Hasty, twice the workers' window, and down to 3 MB when busy | 7,100 | 4,400; 5,300; 5,600; 5,300 | 8,000 |
| The same, and workers never yield | 7,700 | 4,300; 5,100; 6,300; 5,500 | 12,000 |

**A wrong guess:** that four slices make narrowing needless, as in the model. The model charges nothing for reading a backlog from disk, or for compaction.
On a real full node an event cost the loop 500 to 700 µs, against 320.

**A failed design.** `9f3f659b` took turns with `54d1e503`, for 30 s at 14,000 and 9,100 events/s. It finished 52 to 60% of its capacity, and the old rules 67 to 82%.
Its buffer filled in every run. A claim's patience counted the claim's own wait as the handler's time, so no farm seemed quicker than the commits.

With that mended and a floor of 4 MB, one run on four shared cores was offered 4,500 events/s. It finished 2,000, 3,000, 3,800 and 4,400 a second, in steps of 8 s.
The windows fell to the floor, and rose again once the backlog had gone. That shows that the rule acts, and is no measure of speed.

**As chosen.** `c9e36d25` took turns with `54d1e503` at 14,000 events/s. It also has I/O threads, which raise its capacity, so neither change is measured alone.

| | Capacity | Finished a second, first 10 s | Next 10 s | Backlog after 10 s |
|---|---|---|---|---|
| `54d1e503` | 6,800; 7,400; 7,700 | 4,100; 4,700; 4,900 | 6,500; 6,700; 7,300 | 15,000; 8,000; 11,000 |
| `c9e36d25` | 9,800; 10,000; 11,700 | 4,700; 4,500; 4,800 | 6,600; 7,200; 3,700 | 32,000; 31,000; 39,000 |

That is 58, 59 and 37% of the capacity, against 77 to 79%. Two runs had cleared their backlog after 20 s, and the third had filled its buffer.
The loops were only 57% busy while they cleared it, so the floor of 3 MB is probably too low at this speed. Next to try: fewer slices for entries, or more for workers.

## What is left

- **The first seconds.** Until a node is busy, puts go first, since the load may be a burst. At 1.3 times the capacity that now lasts 10 s, in which workers get half. The backlog then costs more to read.
  Narrowing sooner would finish more in a lasting overload, and lose events in a burst.
- **A refusal isn't free.** Comparisons took about an eighth of the loop at three times the capacity, most of it in looking up buckets. `BucketMap` now keeps the last one; its gain wasn't measured.
- **[Slow syncs](../bugs/03-collapse-near-capacity.md)** are bound by the widest window.

## The count

| | Gone | New |
|---|---|---|
| Rules | 4: the step to 12 MB, the fall by a ready event's age, withdrawing the standing credit, and shedding until the asker's deadline | 3: the window's search, its test of the farm, and remembering refusals for room |
| Constants | 5: two windows, the workers' lag, and two times of shedding | 3: the step, the floor, and one time |

So [the 19 rules and 29 constants](lasting-overload.md#each-older-rule-turned-off) are 18 and 27. The scheduler has one more of each.
