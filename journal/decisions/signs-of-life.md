# What a starved node spent its time on

**Problem.** At twice their capacity, nine nodes on two cores sometimes saved nothing more after five seconds, and left a sixth of the puts in doubt. [The last entry](../measurements/one-host-targets.md) had no cause for that.

**Cause.** A throwaway patch counted each node's messages once a second. One node's, as it collapsed:

| Second | Longest wait of a link, ms | Puts read | Signs of life written | Pings read |
|--:|--:|--:|--:|--:|
| 8 | 684 | 122 | 0 | 171 |
| 10 | 1,702 | 108 | 317 | 183 |
| 12 | 2,966 | 54 | 550 | 160 |
| 18 | 8,541 | 16 | 497 | 150 |

Once puts lay unread for 0.7 s, each of 400 links got a sign of life every 0.7 s. That cost doesn't fall with a node's speed, so it left less for puts, which then lay longer.
The same went for ticks and peers: a turn did all of those, and then gave puts 2 ms by the clock, which a starved node spends waiting for its core. Reading payloads was 19% of its profile.

## The changes

| Change | It replaces |
|---|---|
| One sign of life excuses a node's silence for 4 s. The client doesn't ping, ask peers or hang up meanwhile | One every 0.7 s |
| A slice is a quarter of the time that the node's other work kept payloads waiting, from 2 to 25 ms | Always 2 ms |
| A client rests between sweeps by what they cost. They were 41% of the load's profile | A rest by one client's number of tasks, which missed many clients on one thread |

`curve-9 --curve --factors 2` on four cores of a crowded host, one run a row. **C is so noisy that only the large differences mean anything.** Starred runs were profiled, which slowed the load (\*) or the nodes too (\*\*).

| Build | C | Whole a second | In doubt | Received over saved |
|---|--:|--:|--:|--:|
| Before \* | 452 | 29 | 165,411 | 7.39 |
| Before \*\* | 139 | 32 | 23,343 | |
| Before | 235 | 18 | 163,606 | 5.39 |
| The sign of life and the sweeps | 507 | 166 | 41,178 | 1.33 |
| And slices of half that time | 567; 424 | 295; 332 | 9,870; 6,256 | 1.11; 1.07 |
| **And slices of a quarter** | 455 | 272 | 23,170 | 1.14 |

The first and the third change were never run apart. Half, in `550b20cb`, lengthened the turns of nodes that were merely saturated: over nine of 60 modelled failovers missed their 600 ms, where three may. So it is a quarter.

**The price.** If a node was 0.7 s behind and is then cut off from one client, that client notices up to 4 s later. A dead or frozen node's successors announce themselves as before.

## It still saves only 60% of C

Before it began to shed, that node saved 10 MB/s, which is more than C. While it shed, it saved 3. Each of 400 readouts then sends it a list a second, beside 250 puts, and it writes 400 forecasts for each range that changes its holder.
A node with a fifth of a core can't afford those. On two-core machines, the lists of an overload were 2 to 3% of the puts, but the forecasts half as many as the puts. That is the next cost to remove.

## Separate machines

**Questions.** Does this also help nodes whose network is their limit? And is the flow control fit for a large run? One host can't say, as its loopback costs nothing.

The first stays open. Two sets of 15 machines ran `starved-15` once, on hosts that stole much. Before the changes 283,465 of 384,000 events were whole, and with them 319,767. The run with the sets swapped failed for a wrong option, so the sets may be the difference.
A robbed node there made two or three turns a second.

[The run on 60 nodes](../measurements/the-large-run.md#sixty-nodes) answered the second.

## Slow disks

The windows widened by a round's time, which includes its writes, and so by the windows themselves. They now go by the sync alone. The intake's window also has room for one more such wait: without it, a modelled disk's rate took 15 s to show, and one seed of four shed a burst meanwhile.
