# What grows with a cluster's size

**Problem.** With the same bytes for each node, [340 machines took 1.36 cores in a burst and collapsed](full-size.md), where 60 took 1.07.

**Nothing that was found in evbuf explains those 0.29 cores.** Three small costs grew with the size, and were cut. A fourth, the readouts' questions, deepens a collapse at any size.
The change for it, `ed4c4064`, was [taken back after runs on separate machines](near-the-limit.md).

## Messages don't grow

`ScaleModel` gives each node 300 events/s. These are its messages for a node and second before the farm starts, as in the first burst. One seed.

| | 60 nodes | 340 |
|---|--:|--:|
| Puts, from four readouts | 20.6 | 11.4 |
| Packets to peers | 325 | 327 |
| Messages with entries | 37 | 28 |
| Gossip | 42 | 56 |
| Rulings | 6.8 | 6.6 |

A larger cluster gets fewer puts, since fewer ranges straddle a linger. The run on 340 was ended after five minutes, so its workers and its kill were not counted.
In two idle seconds just after the run had opened, gossip was 274 against 20. That was not traced. News of distances goes out at every tick, so a repair may cost as much.

Wrong guesses:

- **Loans.** They don't change the map. Each costs one announcement to each readout, so by reckoning 12,521 of them add 3% to a node's replies.
- **Sweeps, as the cause of the first burst's cost.** Readouts times nodes over the load's machines was 800 in one run and 850 in the other.

The best guess left is the tunnelled network, with 160 machines of load in place of 30. The 1.36 is the whole machine's, and in [earlier runs](scale-results-0.6-to-0.11.md) the node's own process took only 5% more on 500 nodes than on 60.
**Question for real machines:** does a node's machine take more when the same load comes from four times as many machines, while its process doesn't?

## Questions about late puts

A readout asks about each late group: its owner, its followers, and then its stand-in. At a saturated node all groups are late for all readouts, and each question costs a message, as a put does.

Now a call's wait starts anew whenever its node answers an earlier put. Once the node has answered a later one, the whole wait counts. A silent node is timed as before.
The price is that a stopped group on a slow node is noticed only after the puts before it are answered.

The model was a variant of `FlowModel`'s `STOLEN`: 20 nodes, ranges of one event, two ranges a second for each node, and two bursts with lulls of 4 s. That is 64,000 puts.
At a cost of 1 a frame takes 40 µs and a byte 0.047. The frames of its 50 readouts count eightfold, to stand for 400. These costs are estimates. Both sides had the [proportional rest](full-size.md). Questions include pings.

| Cost | Seed | Questions, before | After | Unsaved puts, before | After |
|--:|--:|--:|--:|--:|--:|
| 1.05 | 1 | 2,413 | 1,245 | 0 | 0 |
| 1.35 | 1 | 72,871 | 23,155 | 6,518 | 3,184 |
| 1.35 | 2 | 15,422 | 9,654 | 16 | **251** |
| 1.35 | 3 | 23,635 | 8,312 | 285 | 0 |
| 1.5 | 1 | 143,707 | 42,645 | 23,322 | 9,054 |
| 1.5 | 2 | 116,006 | 20,807 | 15,271 | 3,037 |
| 1.5 | 3 | 101,207 | 38,364 | 13,072 | 8,685 |

So it softens a collapse, but doesn't clearly move the point where one begins. The runs after also had a first form of the sweeps' rest, which is 5 ms at most at that size.

## Walks over all nodes or groups

The client's times are its thread's CPU against `FakeCluster`, whose own work they include. They are three alternate runs on a busy machine, without the change above.

| Change | Measure | Before | After |
|---|---|---|---|
| After a sweep, the timer rests 1 ms for each 32 tasks, up to 80 | ms a second, in a readout whose puts to 2,720 groups take 2.5 s | 247, 152, 213 | 118, 84, 111 |
| A worker looks only at nodes that made an offer | µs an event, with 340 nodes | 7.4, 8.0, 13.9 | 5.6, 7.7, 5.2 |
| An owner finds a replaced member by an index | % of the simulated nodes' turns, on 60 and 340 nodes | 1.9 and 6.4 | Not measured |

With over 640 groups and nodes awaited, a deadline may now be noticed up to 80 ms late, not 20. The worker's gain is under 1% of what the load spends on an event.

## Timers at 500 nodes

**No timer is large, and a node's cost is flat from 60 nodes to 500.** A variant of `ScaleModel` gave each node 20 events/s, from 8 readouts and to 20 workers. A node and second cost the simulator 25.9 ms on 60 nodes, and 24.9 on 500.
Idle, it was 19.3 and 18.6. Those include the simulator's own work, and its cache is always cold. Twelve nodes with 400 readouts and 2,000 workers stood for a node's links.

The shares are of the nodes' turns, by async-profiler, on a busy machine.

| Change | Measure | Before | After |
|---|---|---|---|
| The check for clients that are cut off walks the links once, not three times | % of an idle node among those twelve, two runs | 13.3, 15.3 | 5.3, 5.3 |
| News of distances no longer walks the map's groups and nodes, unless the map or the stopped groups have changed | % for stopped groups on 500 nodes, in the 8 s after a kill, one run | 9.6 | 6.3 |
| | The same, without a kill | 5.1 | 5.5 |
| A worker no longer compares its list of all nodes at each look | % of the clients' time on 500 nodes, one run | 1.3 | 1.5 |

So the first two gain about a millisecond a second each, and the third nothing that could be measured. These walks are left:

| Walk | Cost |
|---|---|
| Merging each neighbour's distances to all groups, when one has news | Under 2% of a node's turns, after a kill |
| Expiring the workers' watches | 8 to 12% of an idle node with 2,000 workers on twelve nodes, which is far more watches than it has among 500 |
| The controller's plan over all groups | About 25 ms a second, on one node |
| The transport's look at each link's credentials, once a second | Not measured: the simulator has no sockets |

500 nodes with 2,000 workers didn't fit a heap of 14 GB, so that case is not measured.
