# What an event costs the clients

**Problem.** On [360 nodes](../measurements/the-large-run.md), readouts and workers took 1.03 ms of CPU an event, against 1.3 to 1.9 in 0.16.0. The aim was half. Their bytes need about 0.13 ms, by reckoning. They woke 4.9 times an event, and a quarter of their time was the kernel's.

**The aim is missed.** What was kept saves about 2% of a profile, and can't be seen in a total. One change saved 16 to 32% of the readouts' time, and was taken out again.

## Method

Two processes loaded the same three nodes at once, with TLS. Each had 400 readouts and ten workers of 32 slots, on two threads each, and put ranges of 128 events at once. That gives as many links and senders as three readouts have among 400 nodes.
Times are those threads' own. The host was a crowded Xeon, where windows of 10 s differ by a fifth, so only the two of a pair compare. With equal builds, a pair's readouts differed by up to 9%, and its workers by 3%.

## The profile

By async-profiler 4.1, with puts of about 200 ms. Readouts had three fifths of the total.

| % of a readout's thread | | % of a worker's thread | |
|---|--:|---|--:|
| Sweeps for silence and deadlines | 20 | Decrypting, with BoringSSL's two copies | 19 |
| Writing to sockets | 15 | Sleeping and waking | 16 |
| Encrypting | 12 | Copying fragments out, and their hashes | 12 |
| Batching and encoding, with its copy | 18 | Deciding when to claim, and where | 13 |
| Decrypting and handling answers | 11 | Reading sockets | 8 |
| Sleeping and waking | 6 | Verdicts | 7 |

On 200 simulated nodes, nothing in a worker grew with the cluster.

## Slower sweeps, not kept

A client visits every group and link that awaits an answer, each 20 ms. So a put of 200 ms is visited twenty times, and each visit misses the cache. **`e9683e60`** swept six times in the time after which a call is overdue, or every 20 to 80 ms.

| The last three windows of a run | Puts took, ms | Readouts, µs an event: 20 ms | Slower |
|---|---|---|---|
| First run | 205 to 628 | 595; 898; 680 | 499; 607; 462 |
| With places swapped | 258 to 768 | 968; 885; 611 | 685; 605; 447 |

Workers gained nothing. Both runs refused puts in their first 30 s, while they were cold.

`BusyNodeCopiesScenarioTest.aStarvedOwnerHandsOverToMembersThatAreBusyButInTime` then failed. **The first guess was its seed,** as such tests move with any change of timing. But over 40 seeds the handover took 1.9 to 2.5 s before, and with the change over 3 s on five, and over 10 s on one.
Readouts fetched maps from the healthy nodes two to four times as often, and probed their links to them. Probably their questions about the silent owner now came in clumps, so that its peers seemed silent and swamped too.

Those questions come from the sweeps of links, and most of the cost from those of groups. **`191547a1`** slowed only the latter. The handover then took 1.8 to 2.4 s on 30 seeds, but no gain could be told from the noise. With puts of 110 to 200 ms, the last three windows took 592, 474 and 649 µs against 624, 606 and 640; and with places swapped, 407, 415 and 450 against 341, 409 and 419. It deserves a trial on quiet machines, with slower puts.

## Kept

These change no decision. Samples are of 6,600 and 6,550, from one pair.

| Change | Before | After |
|---|--:|--:|
| A sweep visits a group without a look-up or a stream | 302 | 248 |
| A worker loop counts its room without a stream | 102 | 4, and some that are now its caller's |

A put's buffer without its 16 KiB of slack would fit Netty's cache for each thread. It could save 1% at most, and would cost a copy where more frames follow, so it was left.

## The nodes

Nine nodes in three processes took 120 events/s each, from 400 readouts with TLS.

| % of a node's process | |
|---|--:|
| The kernel | 25 |
| TLS, of which the cipher is two fifths | 13 |
| Ticks, whose largest part reads `/proc`, at 1.6 | 12 |
| Admitting, hashing and appending puts | 10 |
| Walks over replicas in each turn, six of 0.5 to 1.2 each | 5 |
| Following and applying entries | 7 |

It is as flat as [before](put-path.md#the-profile), and nothing was changed. To get from 1.2 ms to 0.7 takes fewer messages, and so wider ranges, which lengthen the puts that are already too long.

On 360 nodes one cost does grow with the cluster: every filter's failure goes to all nodes, which was 3% of their writes to sockets. It could ride with the gossip's heartbeat, and would then spread a third as fast.
