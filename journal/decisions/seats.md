# The stall every six seconds

## The problem

On 153 machines puts stalled for a second every 6 s, from 190 s into a run and all through the next. We blamed checkpoints, the heap and the hosts' disks.

A later run on 50 machines kept every collector's log: the longest pause was 28 ms. It stalled too, at 81, 83, 88, 93 and 97 s, and its frozen node had woken at 77.
That node wrote nothing for seconds, and then 120 MB at once, every 4 to 5 s. That is one round of the deck.

A node that is silent for 10 s loses its replicas, and balancing gives it others when it returns. Balancing took the first group that would do, and
the deck was in the groups' order. In the simulator the node came back to own seats 0 to 6 and 10, of 96. A node that joined got neighbouring seats too.
Three nodes can't show this, and the rate of the benchmarks on a few more hid it.

## Options

| Option | Verdict |
|---|---|
| Order each new deck by its owners | Does nothing for open runs. Every failure would also add a deck of 16 KB to the map for good |
| Hash all seats | Bunches at random, which made the wait six times longer in [the first model](range-placement.md) |
| A seat follows from the group's number, and a node gets the groups farthest from its own | **Chosen** |

The first groups keep their order, so a cluster that never grew keeps its deck. Later ones are placed by the golden ratio. On 16 modelled nodes the worst
second after a return fell from 586 to 1,081 ms to 176 to 215, in three runs each.

## What we missed at first

Repair broke its ties by the map's order, so every outage gave a node a group at the same place in the deck. An independent review drove the planner through
20 outages among 500 nodes, and found all 24 replicas of one node in a quarter of the deck. With the tie broken by distance it is at most 9 after 100 outages, where 6 is even.

Still uneven: after that many outages a node may own 6 groups in a quarter, where 2 is even, and forming with more nodes than were asked for puts up to 12 replicas in one, against 8 before.
The cure has not run on separate machines.
