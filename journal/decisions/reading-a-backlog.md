# Reading a backlog, and reusing the file

Counters printed each second during `main` showed two ways in which the disk did more than the job needs.

## A backlog was read two or three times

Nodes read 200 to 290 MB/s to hand workers 70 to 120. The cache had blocks of 128 KB, on the belief that a range's bytes lie
together. They do while a node keeps up. In a burst, pieces of 20 to 90 KB alternate with other groups' entries. And each claim read 32
events ahead in its own group, which is the group's next range and not due for a whole round of the deck. Eight groups of that
overflowed the 64 MB cache, so blocks were dropped before their use.

| Design | Bytes read for each byte claimed |
|---|---|
| Blocks of 128 KB, 32 events ahead (`f136e43`) | 2.3 to 3 |
| Blocks of 8 KB, neighbours read together, ahead to the end of the range (`f1a4d2f`) | 1.0, in reads of 500 KB |

The first row is from scale 3.5, whose bursts were overloaded, and the second from scale 3, whose bursts were not, so the
gain is overstated by an unknown part. Scattered data now costs more reads, and there are 16 threads for them, not 4.

## The whole file was written in turn

On several virtual machines the disk fell from 1,700 to 450 MB/s after some 10 GB, and the bare pipeline, with its small files,
never saw it. We had put that down to the host and measured with small capacities. But it was our choice: the oldest free segment
was reused first, to leave a lagging follower the most to read. So even an empty buffer swept its whole file, and
the host's write cache filled.

`steady` at 7,000 events/s with 7 GB a node, one run each on one machine:

| Next segment | Outcome |
|---|---|
| The oldest free one | 3.7 million puts refused; behind from the first seconds |
| The youngest that has rested for 1 GB of log (`789ddfc`) | lossless, longest put 0.56 s |

On another machine plain writes showed no such fall over 24 GB, so it depends on the host. The price: a follower more than 1 GB of log
behind gets the group's index, not its entries. A real backlog still needs fresh space, and meets the slower speed.

## Hashing on the deciding thread is not the limit

A review blamed the deciding thread's second hash of each payload for slow drains. `drain-3` gives three nodes the full size's load each, and a backlog of 2.5 GB, eight times their log and cache.
Nodes and load shared four cores. The file is read with direct I/O, though the virtual disk's host may have cached it. One run each, before the memory budget:

| Input, events/s | Drain | Over the input | Longest put, ms | Of the deciding thread's time: reading, copying and hashing | Hashing alone |
|--:|--:|--:|--:|--:|--:|
| 600 | 3,290 | 5.5 | 621 | 13% | 2.4% |
| 1,300, with the farm 35 s late | 2,513 | 1.9 | 1,722 | 7% | 1.5% |

Both were lossless. With the budget and the other changes of 0.17.0, the first drained at 4,032, or 6.7 times the input. TLS and the sockets took more than twice as much as the whole path from the disk. So the hash was not moved, and the read-ahead, which takes a range at a time, was left alone.
