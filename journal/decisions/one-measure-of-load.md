# One measure of load

**Problem.** With quick elections, the long puts that remained were on saturated nodes, while others were half idle. Seven predicates meant
"under load", and they disagreed. Slow machines kept their groups through every burst, were chosen as followers, and served workers while
their puts were late. Between bursts the backlog drained at only 1.3 to 1.5 times the input.

All figures are from separate two-core virtual machines with TLS. Each row is one run, and each run had other machines.

## The measure

`Load` is how long payloads have waited when they enter the log: in the sender's queue, the network, the socket and the node. A message
carries its sender's time, and the least recent difference stands for no wait, as in LEDBAT. It rises whatever is short.

| Rejected | Why |
|---|---|
| CPU use | A trial piled 12 groups on one quick node, whose puts then waited 3 s with CPU to spare. Its tunnel was the limit |
| Time inside the node | On a saturated machine a put spends nine tenths of its time before it is read |
| One average for puts and entries | Entries are read first, and hid the puts' wait |

*Room* falls from 1 to 0 as that wait goes from 0 to 180 ms.

| It decides | How | In place of |
|---|---|---|
| What workers get | Payload on its way to them is at most 16 MB times the room squared. After 5 s they get 1.25 times what puts bring, whatever the room | `ReadThrottle`, `SavingRate`, the narrow window |
| Late copies and the scrub | Only with room over 0.6, here and at the source. While a backlog drains, a copy waits 30 s and not 3 | `DiskPriority`, eager third copies |
| The follower of a range | The one with the least expected time: its wait, its speed and its sync | Who was late last; `strained` |
| Who owns a group | A node whose groups times its slowness stay over 1.2 times its neighbours' median hands one over | Lending at 1.5 times the neighbours' delay |

Waits show a slow machine only once it is saturated. So `SpeedMeter` times the reading of each range, which shows it in calm.

## The runs that shaped it

30 nodes, with the bursts of `halden`, and freezes or a kill in them.

| Code | Longest put, s | Drain over input | Claim order p99, s | CPU, ms an event | Elections | What it showed |
|---|---|---|---|---|---|---|
| 0.5.0, on 60 nodes | 4.0 | 1.30 | 17.5 | 2.15 | | |
| `49c6fa5`, **the design that lost**: hand over to the best neighbour | 4.5 | 1.51 | 7.7 | 2.16 | 838 | The best of 16 always seems much better, so groups never came to rest |
| The median neighbour, and a cumulative sum; copies wait 30 s; a slice for puts | 48,000 unsaved | 1.60 | | 2.11 | 76 | A node 3 to 4 times too slow was left as the only follower of 8 groups |
| `d6f7aef`: `SpeedMeter`, and a ring in which two nodes share 3 groups, not up to 10 | 2.36 | 1.71 | 6.0 | 2.02 | | Two slow nodes kept 6 or 7 groups, and turned away 100 claims a second |
| `b35c2d2`: a margin of 1.2, and no worker is woken without room | 2.04 | 1.72 | 2.2 | 1.77 | 59 handovers | A thawed node [got its groups back too soon](urgent-first.md#what-went-wrong-on-the-way) |
| `9917a06`: readouts connect first; the window goes by the room squared | 0.88 | 1.80 | 1.9 | 1.88 | 46 handovers | |

Most rows changed several things at once, so they don't give each rule's own gain. [Scale](../../docs/scale.md) has the present figures.

**Why the backlog drained slowly** on half-idle machines, by those rows: third copies of events that were about to be deleted took the
room between bursts, and slow nodes kept a full share of the backlog, which they drained last.

## Gaps are no room

On 60 nodes the longest puts, 0.9 to 1.3 s, were on nodes that served 250 to 500 events a second to workers while their own ranges were late. A wait falls
to nothing between two ranges, and any room at all lets one claim through. One such node also took three groups back in mid-burst. Room now
goes by the last second's mean wait too, and a group returns only from a node that has room to spare.

The mean's own gain is small, and the longest put didn't show it. One run each, on the same 30 nodes, at 1.25 times the load of `halden` with its kill and freeze:

| | Put p99, ms | Longest, ms | Outside the faults | Claim order p99, s | CPU, ms an event |
|---|---|---|---|---|---|
| By the present wait alone | 499 | 1,127 | 799 | 3.6 | 1.57 |
| And by the mean | 447 | 1,232 | 856 | 4.5 | 1.53 |

It stays for the p99, and for keeping returns out of bursts. It costs claim order, as a slow node's backlog waits for longer.

## Wrong guesses

- That a late follower should be joined by the spare. In a burst all are somewhat late, and third copies made them later. It is replaced instead.
- That workers could be starved for as long as a node has no room. A full buffer takes no puts, so they earned no share, and the node stayed full for good.
  They now always get a delivery every 100 ms.
- That the workers' share could be forgotten once no call had waited for a second. Workers that were served out of that very share then got one
  second in six.

## What is left

The longest puts are still on the slowest machines, at the start of a burst. Such a node has been idle, so its wait is 0, and several owners
choose it as their follower at once. Its handovers then come in the burst, and
each sends puts back that it has already read.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

Work that can wait gets the room that puts leave over:

- Late copies wait up to 45 s for room to spare, and each step of the scrub up to 2 s.
- Claims and range reads wait in a queue, which lets fewer through as the load rises. So a farm that starts on a backlog can't hold up a burst.
- Workers yield like this for a few seconds only, and less on a quick node. After that they may take more than readouts bring, or the buffer would fill. Once it is full, they don't yield at all.
- Renewals, verdicts and reads by token skip the queue, since their leases are running.
