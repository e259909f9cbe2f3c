# One verdict on each node

Loans, weights and rests [were deleted in 0.17.0](ownership-stays-put.md), and a starved node now hands over after about 2 s. Nodes compare only their upper bounds now.

**Problem.** Thirty two-core nodes were lossless at 1.85 times the brief's load. But at the plain load, while about three at a time lost 80% of their processor, 0.9.1 left 27,000 to 143,000 puts unsaved.
It went by waits, which showed a starved node after 1 to 2 s. Once idle, that node looked healthy and took its groups back.

## What a node can get

| Signal for the processor | Why it isn't enough alone |
|---|---|
| Idle time plus the process's own use | Programs of a lower priority leave no idle time, and yet give way |
| The same with own use times 2.2, as in a first trial | The factor was one kind of machine's network tunnel |
| The loop's run time against its wait for a processor | Too low on an idle node, which waits at each wake-up |
| Stolen time against the time asked for | Shows only under work, and nothing of other programs |

So `ProcessorMeter` gives two bounds, each cut by stolen time and a container's quota. A node compares its upper bound with its median neighbour's lower one, as heard in the last 150 ms.
Nodes that share busy processors so don't find themselves starved. The price is that a starved node among saturated neighbours may not either: one run on shared cores missed one theft of three.
A reading takes 70 µs in a hot loop on 32 cores, and there are 20 a second.

A link's round trip is the least of two seconds. Its rate is its bytes over the time in which it had any. An idle link shows no rate, so a congested node and its neighbours send probes.

## Measured

On three real nodes with a core each, a real-time process took 80% of one. In that single run the verdict came after 190 ms, and all eight handovers had begun after 260 ms. The longest put then took 165 ms.
The verdict stayed for the theft's 25 s. Three nodes that shared two cores with up to 12 busy loops had no verdict, and made three loans in their first seconds.
Quotas have been tried only on made-up files.

`FlowModel`, as means of four seeds (six for the old `BURSTS`): put p99 and longest put in ms, and changes of owner.

| | `BURSTS` | `THIEVES` |
|---|---|---|
| Before | 380, 516, 6 | 792, 1,819, 41 |
| The verdict, and loans whenever work differs by a fifth | 509, 667, 44 | 580, 1,546, 191 |
| Loans only by a slower or saturated node (`7d4d3dd2`) | 366, 492, 4 | 480, 1,218, 32 |
| With the mends below, and other changes that spare copies and narrow the window (`270b6c41`) | 386, 484, 4 | 399, 930, 30 |

## What failed

- **A speed that fades.** A node that had timed no range passed for ten times as quick, and drew groups. Such a speed is now unknown, which counts as usual.
- **Room judged by the present wait.** On 30 machines (`65e0cc02`) the verdicts on robbed nodes were steady, but three runs made 123, 380 and 589 loans among saturated nodes.
  A wait falls to nothing between two ranges. A loan now goes by the lasting time of puts at both ends. The run with thieves alone was `ok`, with a p99 of 629 ms and a longest put of 1.87 s, against targets of 500 ms and 1.5 s.
- **Counting all stolen time.** There, nodes with little work were found starved by the usual 0.2 to 0.3 stolen cores. The first tenth of a core is now forgiven.
- **Deleting every rule that goes by waits.** The put window can keep a slow link's queue too short for a verdict. In the simulator, puts then still took 2.8 s after 8 s, against 32 ms
  with loans to nodes whose puts are four times as quick. That rule stays.
- **Moving the controller off a distant node** delayed a repair by 5 s, so it stays there.

Resignation stays, since [a slow uplink can't hand over](../bugs/slow-uplink-keeps-groups.md). So does one rest before groups return: [without it](../measurements/flow-rules.md), terms rose by 95%. Neither was turned off again here.
A slow link *into* a node has no verdict of its own.

## The count

Of the classes that judge nodes and move groups. A constant is a freely chosen named number.

| | Before | After |
|---|--:|--:|
| Reasons to give a group up, besides its return | 8, in four classes | 4: unfit, unwanted by the map, a loan, a dead disk |
| Ways to rank a handover's successor | 3 | 1 |
| Hold-down timers | 6 | 3: the rest, a failed handover, unreachable clients |
| Constants of the policy (before: with its signals) | 17 | 7 |
| Constants of measuring and judging | 25 | 42 |
| **All constants** | **42** | **49** |
| Lines | 1,793 | 2,444 |

The cap on groups, the evidence sums and the random returns are gone. **The aim of fewer constants was missed:** measuring what a node can get took more than the policy lost.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Every 50 ms each node compares what it *can get* with its median neighbour, which shows even while it is idle. Its verdict is *fit*, *follow only* or *down*.
A full or busy node is fit, and so are nodes that are all slow. A starved one may go unnoticed if its neighbours' cores are never idle, as under background jobs.

| It follows only | Noticed in |
|---|---|
| It can get under about half as much of a core, counting other programs, stolen time, its affinity and its container's quota | 0.25 s |
| Its syncs or reads take four times as long, and 150 ms more | 2.5 s, or 1 s for a stall |
| Its round trips take four times as long, and 50 ms more; or its data queues on an uplink that carries a quarter as much | 4 to 6 s |
| Its data doesn't reach most neighbours, or most clients (and at least two) can't reach it | 2 to 4 s |

An unfit node at once hands over every group that has a fitter member. Such a *handover* moves no data and keeps the leases.
If entries take over 1.5 s to commit, it *resigns* instead, provided that the others can elect without it.
A slow node's groups return 75 s after it has recovered, once the readouts are connected to it.

A node's *weight* is its speed against its neighbours'. A fit node that is slower or saturated lends groups, one by one, to followers with room and fewer groups for their weight.
