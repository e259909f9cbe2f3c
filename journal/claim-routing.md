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
they hold. The **blend**, which was kept, borrows the two choices: when events are over 500 ms old and the best hint is
over 100 ms old, poll the two best-looking nodes and choose among fresh answers. Outside a backlog it runs the same
code as parking, so the other differences between the last two columns show the noise. Commit `6b0dc09` removed the loser.

## What went wrong on the way

The driver ran out of file descriptors with 2,000 workers, twice. The first guess, that nodes had died, was wrong.

1. A visit's link stayed open for 10 s. It is now closed when the visit is over.
2. A home that had not answered within a second was made up for with another. When all workers start at once every
   handshake is slow, so each dialled six more nodes a second. Now only a home whose link has failed is replaced, and
   2,000 workers on 50 nodes peak at 15,000 descriptors and settle at 12,500.

## Still weak

On 50 nodes the backlog's age error was 3 s, against a target of 2 s, and the idle
farm's p99 was 157 ms, against 50 ms, on a machine with more work than cores. Uneven farms suffer most, probably for two
reasons, neither yet tested. A busy worker's watches stay parked, so a node wakes it first and waits for it in vain. And
slow workers count as watchers, so fast ones don't adopt a node that only slow ones serve. Waking more watchers as an
event ages, and visiting more often the more a worker claims, are the next things to try.

On a quiet machine both targets were later met without either: see [scale](scale.md).
