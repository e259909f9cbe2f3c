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
   finished. At a backlog of about 50,000 events the disk fell from 1,500 MB/s to 450, as it does [on fresh file](one-machine-speed.md#the-roofline).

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

## The figures

One run of `c8636bf` at 19,000 events/s for a minute: `overload --scale 17.3`, with a burst of 60 s in 68, a factor of 1.098 and 8,000 MB a node.

| | Target | Measured | Met |
|---|---|---|---|
| Events finished a second | 85% of 9,500 | 5,459, or 57%; about 6,700 once the backlog was gone | no |
| Saved fragments in whole events | 95% | 94.85% | just not |
| Last unsaved put, after the end | 2 s | 0.1 s | yes |

Workers yield for the first seconds, so the backlog reached 41,000 events and the disk fell. It took 40 s to go. After that the disk wrote 1,080 MB/s of the
1,540 that it had held, so we suspect the window of 3 MB. The next things to try are to end the yield sooner, and to widen the window while the workers keep up.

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

One cold client's 64 `FULL` in 844,640 puts, at half the capacity, has not been traced.
