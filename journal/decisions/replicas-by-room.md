# Replicas by room

## The problem

All groups grow alike, and every node had as many replicas. So the smallest node set the buffer's depth: five nodes of 1400M and one of 512M held 10,135
events of 40 x 2 KB, and 23,782 with the small one drained. A node of 128M that joined three half-full ones of 1G raised the busy signal.

## The rule

A node's *density* is its replicas over its room. The balancer moves a replica if the taker stays less dense than the giver was. For equal nodes that
is the former rule, that the giver has two more. Room comes in each report, so no stored record changed.

| Nodes, as processes; one run each | Events held when the busy signal stayed up |
|---|--:|
| 6 x 1252M | 25,900 |
| 5 x 1400M and 1 x 512M | 25,825 |

Giving groups unequal shares of the ranges was not tried. It would change every client's routing, and couldn't follow a node that joins during a run.

## What else it took

| Part | Without it |
|---|---|
| Room is the capacity less the reserves | A node of 128M has an eighth of the capacity of one of 1G, and a fifteenth of its room. A first estimate of 11 segments of reserves was too low: in the simulator an added node cut the depth from 285 events to 270. It is now 15 |
| New groups are mended before they are founded | The ring would give a small node a full share, to be moved away again. Nodes within a sixteenth of each other keep the ring |
| Repair never prefers a smaller node to the least dense one | It prefers nodes that are under 85% full, or in none of a group's judges. A small node is often both |
| A chain of moves, where no single one fits the zones | In a model of random sizes, one added node cost 2.5% |
| No groups are added while they would divide worse | Five nodes have 24 replicas each of 40 groups, but 29 of 48. This also holds back the groups of an equal node in a zone that is already the largest |
| A replica's arrival is left out of the fill's trend | One replica is a quarter of a node of 128M. The signal was up 3% of the time, with no node much over half full |

The last has a price: new events in a learner's groups don't count as growth either. The signal still rises at 90%.

## Uneven zones

No zone holds more than one copy of everything, so racks of 3, 3 and 1 equal nodes lose 57% of their room. `cluster init` and the status say so from 5% up.
It is no finding, since a site of four nodes in three racks would then be degraded for good.

## Not done

- Owners are still evened out by count, as far as a small node's replicas allow, and not by speed.
- Writes follow room. A node with ten times the disk of the others needs ten times their bandwidth, or a smaller `--capacity`.
- Room is that of the disk. A node whose heap was set too small for its capacity still fills first.
