# Balancing by open runs

A node added during a run got a tenth of its share of the puts. The controller evened out all groups, and the node filled its share
with new ones, which the run's deck doesn't have.

- Adding no groups while a run is open would never add any where runs overlap.
- Balancing each deck by itself lets one deck's moves undo another's.
- **Tiers** were chosen. Decks are nearly prefixes of the group numbers, so each prefix is evened out by moving only the groups that
  it adds to the one before. The oldest open run is even to one group. A later one may be two apart until the older closes.

In the simulator a thirteenth node now owns 7 or 8 of an open run's 96 groups.

Payloads go at once to the second member of a target, so the count of first and second places is evened out too. A node shares groups
with few others, so a surplus is passed along a chain, found breadth first. A node that has lent a group is chosen last as its follower.

A model of 490 nodes that gains 20 showed an older fault: the order of donors went stale within a plan, and the last surpluses moved one
a plan. It had not settled after 200 plans. Taking each move from the fullest node, it settles in 18.
