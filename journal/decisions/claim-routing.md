# How workers find events

Each owner has its own queue of ready events, and 2,000 workers must find the oldest without all asking one node or all
holding a link to every node. Two ways were built behind one interface and measured.

- **Two choices.** No waiting at nodes. Claim from the better of the last node that had events and a random one, going
  by the hints on earlier replies, and back off from 1 to 200 ms while claims find nothing. It is `TwoChoiceScout` in
  commit `449872e`, switched on there by `-Devbuf.twoChoices=true`.
- **Parked watches.** Wait at six home nodes with a `Watch` that claims nothing, then claim where the oldest event seems
  to be. Adopt the nodes that few others watch, and visit all in slow rotation.

## Measured

`ClaimRouting` with `-Dworkers=600` on 24 nodes, 5 s a farm, one run each, on a 32-core machine that had other work.
The farm is that small because two choices ends up with a link from every worker to every node, and the driver could
hold 20,000.

| Farm | | Two choices | Parked | Blend |
|---|---|---|---|---|
| 600 mostly idle workers | put to claim p99, ms | 214 | 13 | 15 |
| | claim requests an event | 7.6 | 1.01 | 1.01 |
| | busiest node over the mean | 1.07 | 1.24 | 1.24 |
| Backlog of 10,000 events | age error p99, ms | 1,411 | 2,152 | 1,066 |
| | claim requests an event | 1.58 | 1.38 | 1.20 |
| | busiest node over the mean | 1.08 | 1.09 | 1.13 |
| 20 fast and 180 slow workers | put to claim p99, ms | 487 | 105 | 158 |
| 3 workers | put to claim p99, ms | 2,322 | 5.7 | 16 |
| No events | claim requests a second | 3,000 | 0 | 0 |

Idle CPU could not tell them apart (9.6% and 11% of a core a node), as the nodes' compilers were still working.

Parking won everywhere but in the backlog. There, a hint gives the time at which a node's oldest event became ready, so
the longer a hint goes unrefreshed the older its node looks. A slow worker therefore visits its homes in turn, whatever
they hold. The **blend**, which was kept until the next step, borrows the two choices: when events are over 500 ms old and the best hint is
over 100 ms old, poll the two best-looking nodes and choose among fresh answers. Outside a backlog it runs the same
code as parking, so the other differences between the last two columns show the noise. Commit `6b0dc09` removed the loser.

## What went wrong on the way

The driver ran out of file descriptors with 2,000 workers, twice. The first guess, that nodes had died, was wrong.

1. A visit's link stayed open for 10 s. It is now closed when the visit is over.
2. A home that had not answered within a second was made up for with another. When all workers start at once every
   handshake is slow, so each dialled six more nodes a second. Now only a home whose link has failed is replaced, and
   2,000 workers on 50 nodes peak at 15,000 descriptors and settle at 12,500.

## Order in a backlog

On separate machines, claims in a backlog were 10 to 23 s out of order. `FarmModel`, in the simulator's test sources, runs real nodes and worker loops at the
Halden Ring's load for each node. It showed four causes:

1. The blend preferred fresh offers, and so the nodes that answer quickly.
2. A node that was merely slow was taken for frozen after 160 ms, by every worker.
3. A node that few workers watched was found only by the slow rotation.
4. A lent group went on from its last entry's time, so its events seemed up to 2.8 s younger.

The table gives the p99 of how much younger a claimed event was than the oldest, in seconds, over 12 s of a backlog of 20 s. Each row adds a change. One seed each.

| | 40 even nodes | One in ten has 40 ms more each way | 100 nodes, 50 workers |
|---|---|---|---|
| The blend | 1.1 | 5.9 | |
| No polls: trust stale offers, which can only look too old | 1.5 | 12.0 | |
| A claim names the age it expects, and may come back empty | 1.0 | 6.6 | |
| Each node is allowed its own slowness | | 3.0 | 13.5 |
| Offers name a neighbour with older events | 1.0 | 2.8 to 3.1 | 1.7 to 1.9 |
| The time is logged before a group is lent | | 1.7 | |

In the end these farms drained at 2.1 to 2.2 times the input, and no node served over 1.3 times the mean. We had expected referrals to cure the slow nodes, and they didn't: those had
watchers enough. A node that is saturated asks for no workers, and nobody waits for it, since the whole farm would then drain at its pace. The model charges nothing for CPU, so it doesn't show that case, and [the first rule later went](../measurements/flow-rules.md).

Order can't be much finer than the time between a node's ranges. With one every 6.4 s, the p99 was 6 s. Ranges of under 16 events are claimed several at a time, which put it at 9 s.

## Requests

Workers' requests for each 128 events, with a farm that keeps up. The first and last rows are of 40 nodes, and the others of 20.

| | All | Claims (empty) | Watches | Actions | Ready to claimed p99, ms |
|---|---|---|---|---|---|
| The [loop](worker-loop.md), with a beat of 96 ms | 74 | 17 (11) | 20 | 36 | 30 |
| A beat of 192 ms; a watch says what the last claim took | 58 | 15 (8) | 16 | 26 | 30 |
| A woken worker is given up to 20 ms, not 5 | 44 | 9 (2) | 10 | 24 | 37 |
| Those that want most are woken first | 43 | 9 (2) | 10 | 23 | 39 |
| The same on 40 nodes | 39 | 7 (1) | 9 | 22 | 40 |

In a backlog all requests fell from 85 to 65. With 80 mostly idle slots for each node they fell from 854 to 344, mostly because watches in a crowd now last up to 12 s, not 3;
a quarter more events and narrower ranges account for some of that.

## Taking turns

Waking those that want most saved one request in 44, and let workers that asked for much and finished nothing take every event. Waking in order of arrival
was not enough. `WaitingWorkersScenarioTest` showed three more ways to lose a turn:

1. A large claim that was woken together with a small one came first, and took everything. Now it waits until the others have come.
2. A worker 3 ms away took longer than the 5 ms that it was given. It now gets its own round trip on top.
3. Several workers were woken for one event, and those that found nothing went to the back. They now keep their place.

On 12 nodes of `FarmModel`, a farm that keeps up sends 45.9 requests for 128 events against 46.0, and its p99 wait is 38 ms against 35.
