# The intake

**Problem.** Up to 0.16.0 each link had 256 KiB of standing credit, and a timer gave credit back after a second. With 400 readouts, up to 460 MB lay unread in a node's sockets, where it could be neither ordered nor shed. Most unsaved puts ended in doubt.

**Decision.** [Credit from the node's measured rate](../../docs/flow-control.md), and shedding from the lists of batches that readouts hold. `PutCredit`, `ComparisonAge`, `runsAhead` and shedding by comparisons are gone.

## Bytes for each link, and not open ranges

A trial had the node open its ranges to all readouts, oldest first. It failed for hashed and far-apart numbers, several runs, and ranges that outlast the deadline, and it had to write off what late readouts owed.

| Option | Verdict |
|---|---|
| A horizon in range numbers | It needs a cap for each link anyway, and a horizon for each run |
| A horizon in time alone | Ranges come in clumps, so a span of time holds none or four |
| A request and a grant for each batch | Exact, but twice the messages. On a saturated node a small call cost about as much as a put of 13 KB |
| **A share of a window for each link, sent with the answers** | No further message. It knows nothing of numbers or runs, and a dead link keeps only its share |

Two of the aims conflict for a fragment that is larger than its link's share: a bound for any number of links, and no round trip on an idle node. The bound wins, so such a batch is asked for.

## What went wrong on the way

The first three were seen with three real nodes on one core and 400 readouts, where 0.16.0 saved nothing whole at about twice the capacity. The host was crowded, so only counts are given.

| Version | What happened | What replaced it |
|---|---|---|
| Only readouts with old batches heard what was shed | Light ones sent shed events and got `FULL` at once, so they never held any. The rate fell, and more was shed. 1.5 bytes were received for each saved | While a node sheds, every batch waits for its verdict: 1.05 to 1.06 |
| A wait was predicted from the link's credit | By reasoning, a readout that was ahead would find everything in time, and settle it | It goes by the link's part of all backlogs |
| Each late batch was compared by itself | 900 comparisons a second, beside 300 puts | The list's answer serves as the comparison, and both travel in puts' packets |
| Shares alone kept readouts together | In `OverloadModel` a light link needs hardly any credit, as its socket is read at once. It began every event, so none could be shed: 83% of the saved fragments were in whole events | The horizon: 95% |
| A node was saturated if most *puts* queued | Light readouts' quick puts outvoted the heavy one's | Most *bytes*: 97% |
| The rate fell whenever puts had waited, or sockets were unread | A slow readout had everybody's events shed. On machines, other owners' entries are always unread | It falls only if the puts themselves queued |
| Slow commits counted as a queue | On syncs of 400 ms the window shrank to the trigger's rate, and a backlog timed out | Two syncs are allowed for. Leaving out the whole commit failed in the model, where followers are the limit |
| Shedding went by the prediction alone | It shed a burst that had already ended | The old rule stays: only a client that puts on against the busy signal |

## Fifteen machines

**The question.** On one host, compilers and neighbours share the nodes' cores, and loopback hides the cost of a packet. Does `starved-15` leave fewer puts unsaved on 15 two-core machines, and what does each change give alone?

The load had 12 four-core machines. All runs were on one set, in this order, **one run each**. All but 0.16.0 are without loans. Two were checked, the first and the one at 0.65, and had no violation.

| Build | Whole, of 384,000 | Refused, thousands | In doubt, thousands | Most unread, MB | Received over saved |
|---|--:|--:|--:|--:|--:|
| Ladder and a first intake, of 0.4 s | 237,000 | 5,158 | 78 | 78 | 1.11 |
| The ladder alone | 100,000 | 1,753 | 6,172 | 459 | 2.43 |
| The first intake, without the roll call of readouts | 271,000 | 3,728 | 88 | 52 | 1.09 |
| With the horizon, and a rate from puts alone | 216,000 | 6,058 | 58 | 35 | 1.12 |
| **0.16.0** | 144,000 | 1,296 | 5,878 | 462 | 2.34 |
| No roll call, and a window of 24 MB at least | 247,000 | 4,399 | 130 | 45 | 1.13 |
| No roll call, 0.8 s, and a rate that falls four times as slowly | 257,000 | 3,707 | 399 | 75 | 1.15 |
| **`fe584463`: 0.6 s** | 249,000 | 4,573 | 101 | 49 | 1.14 |
| **At 0.65 of the load,** of 249,600 | | | | | |
| `fe584463` | 248,400 | 0.8 | 17.5 | 48 | 1.06 |
| 0.16.0 | 248,600 | 0.7 | 5.0 | 96 | 1.08 |

**It levels off, but too low, and near the limit it gains nothing.**

- In the last half minute, 0.16.0 saved at most 130 events/s whole, and this about 2,300. The same nodes had saved 7,100 while they worked off the first burst, before any claim, repair or late copy.
- The aim was a hundredth as many unsaved puts. It is 0.65 times as many, and three times as many at 0.65 of the load. These machines can't carry the whole load beside a repair, so the first figure may say little.
- 0.16.0 saved its first burst, with a longest put of 3.8 s. All builds without loans but one had puts reach their deadline there.
- The roll call was answered up to 2,000 times a second on a node that got 1,000 to 3,000 puts. Taking it out gave 14% in one pair.

**Where the rest goes,** from one node's figures of each second. After the kill its rate fell to 4 to 10 MB/s for some 15 s, while it was partly idle, and then it saved 55 to 60. The guess is that repairs' bytes queue in the tunnel, ahead of puts. The intake takes that for its own queue and backs off, while repairs don't.
With the window at its floor, many batches must then be asked for. Readouts also asked its groups' owners up to 700 times a second, about starved neighbours.

## At low rates

`2d55c143` and 0.16.0 took turns on a quiet machine of 32 cores, with files in memory. All twelve runs were `ok`. The figures are of all changes since 0.16.0 together, the fingerprints among them.

| | 0.16.0 | `2d55c143` |
|---|---|---|
| `steady`: nodes' CPU, ms an event | 1.88; 1.55; 1.66 | 1.90; 1.79; 1.68 |
| Its put p99, ms | 10.3; 8.7; 9.6 | 10.4; 10.0; 9.3 |
| `main`: nodes' CPU | 2.65; 2.83; 2.74 | 3.01; 3.05; 2.98 |
| Its clients' CPU | 1.65; 1.78; 1.72 | 1.86; 1.90; 1.86 |
| Its put p99 | 15.5; 17.2; 16.3 | 20.2; 19.3; 19.0 |

So `main` costs a tenth more. Which change does that is untraced. The machine's cores also waited three times as long for their host in the newer runs.

## What followed

[Shedding](shedding.md) has since replaced the horizon and the prediction by links, and [the roll call](needless-calls.md) asks far less. The guess about repairs was wrong: [packets were the limit](packets-are-the-limit.md).

Windows now widen by the bytes that only wait for a sync (`7ac1c059`). With syncs of up to 300 ms, the model's three nodes then saved 1,270 events a second in place of 600, and every put if they had room.
Real ones with syncs of 300 ms saved 8,340 large fragments, beside 3,594 on 0.16.0, in one pair on a crowded host. [Where writes are the limit, it does harm](../bugs/overload-on-slow-disks-ends-in-doubt.md).
