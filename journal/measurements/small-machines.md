# From 60 two-core nodes to 500

[The manual](../../docs/scale.md) has the results. All runs here are single, on different sets of uneven machines, so small differences mean nothing.

## Getting `halden-60` to pass

| Code | What it added | Puts unsaved | Put p99 / max, ms |
|---|---|---|---|
| 0.4.0 | | 29,115 | |
| `6f3fd70` | Warm-up, admission, the worker loop, late copies | 814 | 1,512 / 5,020 |
| `f69c116` | Clients wait at a replica for the new owner; workers yield to a burst; strained nodes are chosen last as followers | 0 | max 2,551 |
| `8db97f3`, with changes then pending | | 0, but a readout passed its memory by a third | 623 / 2,051 |
| near `10c0935` | Paced fetches, less eager lending, a window of 24 MB in bursts | 0; `ok` | 550 / 1,500 |

The changes of one row were not measured apart.

- **Waiting for the owner.** After a kill, 400 readouts polled the survivors for the new owner just when those were busiest. `AwaitOwner` parks one
  question at a replica instead.
- **Yielding.** A burst and a draining backlog together need more than two cores. Claims wait while puts are behind, for 7 s at most, so that an
  overload can't starve the farm.

## 200 nodes

Every put was saved, and the CPU for an event did not grow. One put took 2.2 s, on a node whose host took 1 to 1.6 of its two cores. It began to lend
1.2 s into the first burst, and had given up seven groups after 7 s.

## 500 nodes

The first try was `halden` itself, and gave no result. One node stayed in touch with its peers, while 158 of the 200 load machines got no handshake
from it for a minute, and gave up. We don't know why. The network there is known to delay packets between machines that have been silent, but no other node was
affected. It showed that nothing moved a group away from an owner that only clients can't reach.

The other 42 shares ran on to the end, where the script should have stopped them all. The second try lasted
80 s, with a small packet between each load machine and each node every 12 s during the start. All shares connected. The bare pipeline was not run at
this size, nor was a lower rate.

All 2,707 refusals came from two load machines, which lost 1.7 and 2.1 of their four cores to their hosts. Only they had waits of 5 s, after which a put is in
doubt. The others' longest waits, up to 3.8 s, came while slow nodes handed over.

## Late votes

A round of votes takes two syncs and a round trip, and a candidate gave up after 100 to 300 ms and dropped the votes that came later. In a burst, where a put
takes 200 ms, a handover could thus need several terms. Since `98ee78c` such votes count. A unit test shows it; the gain on real machines was not measured apart.

## To try next

- Find a starved node before the beam does, by the lateness of its timers, and lend then.
- Lend several groups at once when the wait is many times the neighbours'.
- Spare the controller's leader. In the TLS run it took over two of the dead node's groups, 1.5 and 2.5 s after the kill, where the others took 0.4 to 1 s.
- Claim order: slow nodes' backlogs fall behind the rest, and we suspect that this is most of the 10 s.
