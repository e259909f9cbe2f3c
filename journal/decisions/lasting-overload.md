# A lasting overload

**Problem.** `overload --scale 12` cut the farm to a quarter of its capacity, and left tens of thousands of half-built events.
The runs below had three nodes on a virtual machine with 32 EPYC cores and one disk. They were lossless for a minute at 9,500 events/s,
and failed at 11,000 with an early form of the narrow window. Each row is one run, and machines differ between series.

## Three causes

1. **The load generator stopped.** Readouts held 3 s of puts, 4 GB, in a heap that began at that size. Growing it stopped them all for 24 s.
   A workload that expects refusals now gets a touched heap of four times its queues. ZGC did no better: nearly every put was refused.
2. **Light readouts ran ahead.** Only an event that has not begun can be shed. With as much credit as window, the node's queue was empty and
   could not put late readouts first. So light ones began more events than heavy ones could finish. With an ample heap, 66% of the saved fragments were in whole events.
3. **Workers fell behind.** A claim commits behind the puts, which took 40 to 80 ms with 24 MB of them. Puts entered twice as fast as workers
   finished. At a backlog of about 50,000 events the disk fell from 1,500 MB/s to 450, as it does [on fresh file](../measurements/one-machine-speed.md#the-roofline).

## The changes

- A busy node *holds back* a put that would begin events and is much younger than the others.
- An overloaded node *narrows* its window.
- While a node sheds, clients *ask sooner*, so the standing queue falls from 3 s to 0.5 s.

`OverloadModel` runs real nodes and clients in the simulator, with a capacity of about 2,250 events/s. At 4,800 for 20 s, with a narrow window of 8 MB, seeds 1 and 2:

| | Whole events a second | Saved fragments in them, % | The same at 9,600 | Normal after, s |
|---|---|---|---|---|
| All three | 1,936; 1,726 | 86; 88 | 96; 93 | 1.5; 1.9 |
| None | 1,416; 1,113 | 66; 61 | 59; 48 | 6.0; 4.8 |
| No holding back | 1,851; 1,586 | 85; 81 | 82; 70 | 3.1; 2.5 |
| No narrowing | 1,826; 1,545 | 87; 85 | 93; 89 | 2.8; 2.4 |
| No asking sooner | 1,854; 1,769 | 86; 89 | 95; 84 | 4.6; 4.6 |
| All three with 3 MB, as chosen; seed 1 | 2,034 | 98 | 89 | 3.6 |

Nearly all the half-built events are from the first seconds, and small changes move these figures by 5%.

On the machine, at 19,000 events/s for 25 s:

| Window | Holding back | Finished a second | In whole events, % | Last unsaved put, s after the end |
|---|---|---|---|---|
| Falls from a wait of 200 ms, to 4 MB | no | 3,942 | 87 | 0.5 |
| The same | from 200 ms | 6,213 | 100 | 1.0 |
| Falls from 100 ms, to 2 MB | from 200 ms | 7,054 | 100 | 0 |
| 24 MB | when busy | 2,843 | 92 | 6.5 |
| 8 MB when overloaded | when busy | 3,069 | 80 | 5.2 |
| 5 MB when overloaded | when busy | 3,974 | 99 | 6.7 |

In the first and fifth rows the generator still paused, for 2 and 3 s. In the last three the backlog passed 30,000 events before the window narrowed, and the disk fell.

Acting from 200 ms did best here, but every burst on small machines waits that long. In the model, holding back from there lengthened a short burst's
longest put from 2.0 to 2.5 s, and it was not tried on separate machines. So nothing changes until a node is busy.
A fixed window has a price too: where a commit takes 100 ms however small, an overloaded node saves at most 30 MB/s.

## The first figures

One run of `c8636bf` at 19,000 events/s for a minute: `overload --scale 17.3`, with a burst of 60 s in 68, a factor of 1.098 and 8,000 MB a node.

| | Target | Measured | Met |
|---|---|---|---|
| Events finished a second | 85% of 9,500 | 5,459, or 57%; about 6,700 once the backlog was gone | no |
| Saved fragments in whole events | 95% | 94.85% | just not |
| Last unsaved put, after the end | 2 s | 0.1 s | yes |

Workers yield for the first seconds, so the backlog reached 41,000 events and the disk fell. It took 40 s to go. After that the disk wrote 1,080 MB/s of the
1,540 that it had held, so we suspect the window of 3 MB.

`main --scale 5.5` was `ok` in one run of three, and the bare pipeline was not run beside it:

| Code | Longest put, s | Unsaved puts | The host withheld, CPU seconds |
|---|---|---|---|
| Before these changes | 1.5 | 0 | 4 |
| `c8636bf` | 5.2 | 2,468,045 | 83 |
| `c8636bf` | 2.5 | 0 | 40 |

In all three the disk's writes fell to 400 to 700 MB/s soon after the first burst. The last two ran on another machine, so they neither show nor rule out a loss from these changes.

Before these changes, `742909a` took turns with 0.5.0, for seeds 1 to 3:

| | 0.5.0 | `742909a` |
|---|---|---|
| `steady`, 10 s: put p99, ms | 10.5, 9.6, 10.0 | 9.1, 9.6, 10.2 |
| `steady-6 --scale 12.1`, 15 s | collapsed, `ok`, `ok` | `ok` each time |
| ... put p99, ms | 5,005, 43, 43 | 45, 65, 50 |
| ... server CPU, ms an event | 0.78, 0.43, 0.43 | 0.47, 0.49, 0.45 |

## Why the disk falls

We suspected the first write to a block. It isn't that. Six threads wrote 1 MiB at a time to one file, with direct I/O and a sync after each. These steps ran in turn:

| Step | MiB/s |
|---|---|
| A new file of 20 GB | About 2,100 for 13 GB, then 520 |
| The same blocks again, after 20 s | About 2,600 for 14 GB, then 520 |
| Round and round 2 GB | 600 for 3 s, then 3,400 |
| Round 5 GB | 600 to 2,700 for 6 s, then 4,200 |
| Round 9 GB | 1,900 to 3,600 |

So what counts is how many *distinct* blocks were written lately. That fits a host that caches about 13 GB of writes and drains them at 520 MiB/s, though we can't see the host.
No way of allocating avoids it. A node can only keep its backlog small, and leave no half-built events, which pin their segments.

## A window that follows the workers

**The load generator still spoilt the runs.** Its queues were promoted, and a full collection stopped all readouts for 1.3 s while their puts were 3 s old. Tens of thousands of
half-built events followed, with the data in memory too. Now the queues fit a survivor space, and the longest pause is 0.2 s. Huge pages didn't help, and Shenandoah fell 39 s behind.

**No fixed window fits.** A narrow one idles the node, and with a wide one the backlog runs away. Now it falls from 12 MB to 3 as the oldest ready event ages to 0.5 s.

**Workers yield to 384 MB of puts at most.** That replaces "until the node is overloaded", which took 4 s. At 256 MB the model's short burst got worse: 2.2 s against 1.6.

At 19,000 events/s, one run each, on six machines. "Later" is the rate over the last 10 s or so. The first six rows had the old generator, and ended the yield after 100 MB, except the first. The others ended it after 256.

| Window, MB | From when | Run, s | Finished a second | Later | In whole events, % | Largest backlog |
|---|---|---|---|---|---|---|
| 3, as before | overloaded | 60 | 5,351 | 6,600 | 95.0 | 40,000 |
| 24 to 3, by 1 s of age | overloaded | 22 | 5,323 | 4,500 | 63.6 | 9,000 |
| The same | busy | 22 | 6,415 | 5,800 | 92.6 | 8,000 |
| The same, and 32 MB for workers | the yield's end | 22 | 6,433 | 6,300 | 99.8 | 8,000 |
| 8 to 3, likewise | the yield's end | 22 | 6,668 | 4,500 | 72.5 | 1,000 |
| 12 to 3, likewise | the yield's end | 30 | 7,743 | 9,400 | 91.5 | 8,000 |
| 8 | overloaded | 30 | 7,081 | 8,200 | 99.6 | 14,000 |
| 12, and 32 MB for workers | overloaded | 30 | 5,631 | 4,000 | 100 | 77,000 |
| 24 to 3, by 0.3 s | overloaded | 30 | 6,511 | 7,200 | 94.5 | 14,000 |
| **12 to 3, by 0.5 s** | **overloaded** | 30 | 7,387 | 8,700 | 99.4 | 15,000 |
| The same | busy | 30 | 7,816 | 9,000 | 99.0 | 4,000 |

Rows three to six also reused segments after 256 MB of log, not 1 GB, which was not measured alone. The short runs' means include the drain.
Narrowing sooner gains 6% here, but small machines get busy in a failover, where 3 MB could turn a late put into a refused one. So it was not chosen.

In `OverloadModel`, seeds 1 to 3:

| Case | Whole events a second, before | After | In whole events, %, before | After |
|---|---|---|---|---|
| `twice` | 1,888; 1,760; 1,765 | 1,894; 1,893; 1,671 | 96; 91; 92 | 97; 94; 87 |
| `fourfold` | 1,707; 2,022; 1,902 | 1,921; 1,981; 1,992 | 94; 96; 95 | 97; 99; 98 |
| `slow-disk` | 1,362; 1,628; 1,535 | 1,856; 1,773; 1,845 | 98; 98; 97 | 97; 96; 97 |

`twice` recovers later: after 2.2, 1.7 and 4.6 s, against 0.5, 1.3 and 2.2. The figures of `burst`, and the waits in five of `FlowModel`'s cases of bursts on small machines, didn't change at all.

## The figures

At 18,000 events/s for a minute, which is `--scale 16.39` of the workload above, with these changes just before they became `d7645a0`:

| | Target | Seeds 1 and 2 | Met |
|---|---|---|---|
| Events finished a second | 85% of the capacity | 7,525; 8,650. That is 84% and 96% of 9,000, or 79% and 91% of 9,500 | in one of two |
| Saved fragments in whole events | 95% | 98.8%; 99.9% | yes |
| Last unsaved put, after the end | 2 s | 0.3 s; 0.3 s | yes |

The loss is in the first 12 s, while the backlog of the first four is read from disk. After that a node's loop is 85% busy, and is probably the limit.

The capacity is uncertain. On that machine a minute at 9,000 or 10,000 events/s collapsed, with about a third of the puts refused and 30 and 57 elections. On others 9,000 held for 30 s, and 10,500 for 16 s in one run of two.
The collapses were not traced. We suspect handovers between nodes that are all saturated: earlier code had six elections at most, in runs that were mostly shorter.

`d7645a0` took turns with 0.5.0, each with its own load generator, for seeds 1 to 3. No run had a violation.

| | 0.5.0 | `d7645a0` |
|---|---|---|
| `main --scale 5.5` | failed each time | `ok`, failed, `ok` |
| ... longest put, s | 6.0, 4.8, 5.0 | 0.19, 5.0, 0.17 |
| ... unsaved puts, millions | 5.6, 2.5, 2.4 | 0, 2.2, 0 |
| `steady`, 10 s: put p99, ms | 9.6, 9.4, 9.9 | 9.4, 11.1, 10.3 |
| ... server CPU, ms an event | 1.16, 1.08, 1.15 | 1.22, 1.31, 1.16 |
| `steady-6 --scale 12.1`, 15 s | `ok` each time | `ok` each time |
| ... put p99, ms | 39, 48, 32 | 44, 37, 48 |
| ... server CPU, ms an event | 0.41, 0.44, 0.40 | 0.40, 0.39, 0.41 |

So `main` is no worse than in 0.5.0, but not yet `ok` three times of three. Before its workers start it writes 12 to 13 GB, which is the edge of that cache. In the failed run the disk fell to 450 MB/s then,
and stayed there for 18 s. The bare pipeline was not run beside it. Third copies are a sixth of those bytes, so deferring them while no worker has come is the next thing to try.

The two slower runs of `steady` each had two handovers, and the third none.

## Each older rule, turned off

In the model, at 4,800 and 9,600 events/s:

| Without | In whole events, % | So |
|---|---|---|
| (nothing) | 96; 98 | |
| Credit | 45; 10 | Kept |
| Shedding when a client asks | 84; 31 | Kept |
| Credit that follows a link's wait | 99; 93, and later 91; 88 against 87; 95 | Kept, for the heavier overload |
| Withdrawing the standing credit | 97; 96 | Kept: the gain is unclear, and the model has only 8 readouts |
| Refusing at 90% of the deadline | 95; 98 | Kept, since it turns doubt into a refusal |
| The second that comes before an overload | 99; 96 | Kept for failovers, which the model lacks |
| Begun events first | 99; 98 | Deleted |
| Shedding a payload that has arrived | 96; 96 | Deleted |

The busy signal had its own samples, and projected their growth. It now reads the node's wait, and one threshold of a fifth meets the same test.
The windows of groups, the pausing of links and the bounds on memory were not turned off, as the model has no faults and no greedy client.

Admission, credit, shedding and this cause of the signal had 19 rules and 30 constants, with two measures of load. They have 19 and 29, with one.

One cold client's 64 `FULL` in 844,640 puts, at half the capacity, is [bug 18](../bugs/18-unexplained-refusals.md).
