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
