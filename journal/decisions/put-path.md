# What a put, a fragment and a byte cost a node

**Problem.** At the full detector's density, with TLS, the nodes of 0.16.0 took 1.4 to 1.9 ms of CPU an event, against a floor of 0.2. The aim was 0.7, and 0.35 at high rates.
[Fingerprints](fingerprints.md) had then added to both.

**Three changes together saved 2 to 5% of the deciding thread's time, and one of them was taken out again. That misses both aims.** The profile is flat: half of it moves or scrambles bytes, and no step of the rest takes more than a few percent.

## Method

Both loads put 40 values of 2 KiB an event and compare every byte. Nodes had one core each, no I/O threads, the optimising compiler, and files in memory.

| Load | Events/s | Readouts | TLS | |
|---|---|---|---|---|
| Dense | 205 a node | 400 | Yes | Each range of 128 falls due at once |
| Fast | 2,500 on three nodes | 40 | No | |

Times are µs an event, summed over the nodes. They and all shares leave out the compilers, which still took a sixth to a third after a minute.
Profiles are async-profiler's, with kernel frames, on a crowded Xeon. There the same build's time varies by a third from run to run, so only shares and simultaneous runs say anything.

## The profile

| % of a node's CPU | Dense, before | Fast, before | Fast, with NH and joined puts |
|---|--:|--:|--:|
| Kernel | 26 | 29 | |
| Of that, writing the file | 3.0 | 7.3 | 7.6 |
| TLS | 16 | | |
| Fingerprints | 3.9 | 9.4 | 5.0 |
| XXH3 of a put | 0.7 | 1.7 | 1.9 |
| The follower's copy into its log | 1.0 | 2.8 | 3.4 |
| The copy that gathers a claim | 0.9 | 2.4 | 2.2 |
| Codec | 6.2 | 7.8 | 7.2 |
| Judging a put's rows | under 0.5 | 0.8 | 0.7 |
| Indexing them, on all replicas | under 2 | 2.1 | 2.2 |
| Ticks | 14 | 7.2 | 7.2 |
| Collector | 2.4 | 4.9 | 4.7 |

The dense load took 1,240 µs before. With the first two changes, and [without the roll call](needless-calls.md), it took 720; forty minutes later, with all three, 880 to 1,010 on four nodes that shared four cores with the load. The fall is probably the roll call's, and the host's.

## The changes

### NH before Polymur

Polymur takes 7 bytes at a time, modulo a prime. NH, the first stage of UMAC, takes one wide product for each 16 bytes, and never reduces. It now shrinks a value of 512 bytes or more to a 128th, and Polymur hashes that.

| µs for 40 x 2 KiB, in a loop | With the optimising compiler | Without |
|---|--:|--:|
| Polymur alone | 28; 37; 43 | 103; 118; 122 |
| **NH on 64-bit words** | **14; 15; 16** | 96; 97; 107 |
| Likewise, with one factor kept negative, so that `Math.multiplyHigh` never branches | 23; 29; 32 | 79; 81; 82 |
| Twice NH on 32-bit words, without the copy and Polymur | 10 to 13 with AVX-512, and 22 with AVX2 | 43 to 45 |

One value of 1 MB takes 139 to 162 µs, and took 407 to 512. The 32-bit form lost because many processors lack AVX-512.
**A node with one core and no TLS gains nothing,** as it has no optimising compiler. So the 40% that 1 MB fragments cost there stand.

**The bound.** Take two values of one length that differ in a pair of words, and fix all of the key but the word that is added to the pair's other half. The two products then differ by a given amount for two of that word's 2^64 values at most.
The products' halves are summed apart, which allows one more amount. So NH's results are equal with a chance of 2^-62 at most. Polymur's own bound grows with its input, which is now 128 times shorter: the guard is stronger than before, most of all for large values.
The 2 KiB of key come from the group's 63 secret bits through SHA-256. The price is 20 lines of arithmetic that no library has.

### Joined puts, not kept

**`25b7b703` has them.** With them, seven failovers of `FailoverScenarioTest.nearlyEveryFailoverInABurstIsQuick` were slow, where three may be: six had a put of 2.0 to 2.2 s, and one an election of 630 ms. Nothing was lost.
The same build passed with joining off. Whether joining slows a failover, or only moves the seeds' timing, was not found out. Do that before they come back, and test an owner that is deposed while it holds some.

A round's first put is appended at once. Further ones of up to 64 KiB are copied to a buffer, and share an entry of up to 256 KiB. It is appended when it is full, at the round, or at the next tick.
A whole round in one entry would leave the cache, and ten puts an entry already save nine tenths of what there is to save.

In the fast profile, appending, sending and following entries fell from 4,420 samples to 3,400, without the copies into the log. That is 3% of a node. The guess had been a tenth.

The entry's layout is as it was. Joined puts count as uncommitted, and are appended before a node tells its peers where its log ends. A group that is short of room joins none. If the owner is deposed first, they end in doubt and are sent again.

### TLS records go out as they are made

An owner encrypted a whole range's entries before it wrote any. That took a second chunk of Netty's pool, which was zeroed, faulted in and freed for each range: 1.4% of the dense profile. It no longer shows.

## Each change's own gain

Eight clusters ran side by side on 32 EPYC cores, in turn with one change off and with all on. These are the deciding threads' µs under the fast load.

| Off | Second pair: off, on | Third pair |
|---|---|---|
| NH | 486, 491 | 494, 482 |
| Joined puts | 493, 477 | 497, 468 |
| Both | 496, 482 | 512, 484 |
| NH, with 10 x 1 MB and TLS, in ms | 62.6, 65.9 | 69.0, 56.9 |

**That run was badly sized, and NH's gain is within its noise.** The host withheld 4 to 7 cores in the first pair, which is left out. Two of the second pair's clusters with a change off refused some puts. The dense clusters began cold, were overloaded and refused most puts in every run, so they give no figure.

For the dense load, two nodes of one cluster had all three changes off, and two had them on. The second run swapped them. What a follower gains from joined puts goes to both kinds, so this understates it.

| A deciding thread's ms a second: off, on | Step 1 | Step 2 | Step 3 |
|---|---|---|---|
| First run | 181, 179 | 171, 167 | 172, 168 |
| Second run | 168, 161 | 166, 161 | 159, 158 |

Both runs refused puts, 1,800 and 93,557 of 2.5 million, probably while they were cold: each timed step kept its rate. No byte was wrong.

## What failed, or was not built

| Idea | Finding |
|---|---|
| Claims go from the log to the socket, as one piece a fragment | Tried on two nodes of four, without TLS. Sending replies took 11.6 and 11.7% of a node, against 11.4 and 11.7. The cache miss only moves into the kernel |
| Huge pages for the log's memory, by `glibc.malloc.hugetlb` | 281 ms a second against 280, and 324 against 326 |
| A follower writes from the buffer that it read into | At most 1 to 3.4%. Direct I/O needs whole, aligned blocks, and a follower that takes over would have its newest events only on disk |
| No copy for a put that waits | It had no samples in a saturated closed loop, since the [intake](intake.md) keeps a backlog in the clients |
| Hashing what is read from disk on another thread | It is 0.9 to 1.3% when all claims come from disk, and would only move |
| Rows in columns, and one look-up a range | All work on rows is under 3%, and neighbours already share a look-up |
| A codec without reflection | Reflection is under 3%. Generated classes [gained nothing](cost-of-an-event.md#the-codec) when they were last tried |

A put's holders are now worked out twice, not five times, and its room once. That came with `PutPlan`, and was not timed. The owner still decodes each entry that it has encoded.

## Why `main` cost a tenth more than in 0.16.0

Both versions ran `main` at once, at 0.3 of its rate, on four cores and without the optimising compiler. Neither run was `ok`. The newer nodes had 6% more samples: 55,968 against 52,789.

| Of the 3,179 more | |
|---|--:|
| Taking fingerprints | 1,480 |
| Appending the longer entries | 360 |
| Ticks of admission | 320 |
| Reports, mostly the clients' releases in them | 270 |
| Choosing the earliest event for a claim | 280 |

The clients' 14% more were mostly the benchmark's own doing: its sampler now reads the kernel's table of sockets, which was 2,540 of their 3,510 further samples.

## Where the rest is

- **Depth costs half as much again.** With claims held back 12 s, the dense load took 1,310 µs where it had taken 890, both under the profiler and minutes apart. The spare then fetches every payload, from a follower's disk, and claims are read from disk too.
- **Ticks** are 15% of the dense profile, in a dozen parts of 1 or 2% each.
- **The collector** marks a young node's small heap every few seconds until that has grown, which takes up to 5% meanwhile.
