# On 500 nodes, 240 different lists of groups fill the map, and then no run opens

Status: fixed

**Found by** the fixer of [the closed runs](closed-runs-fill-the-map.md), a model, who worked the number out and left it as a bound.

**How it showed.** In the controller's model of 500 nodes, `run open` was refused for good once runs had been opened on enough different sets of groups. It was not shown on real nodes.

Plain use gets there. A run takes the groups that have a majority when it opens, so each other pair of neighbours that is down makes a new set, as does each step of a rolling restart beside a dead node.
So does each node that is added, if a run opens before the next. Nothing ever drops a set, so the 240 were for the life of the cluster.

**Cause.** Each list took 4 bytes a group, 16 KB, of a map that holds 3.75M.

**Fix.** The lists share one order, and each keeps only the stretches of group numbers that it has (`GroupLists`). That is 4 bytes after growth, and about 3 more for each stopped group.
They stay packed in the heap, and the runs in use share an unpacked one.

**A cost that stays.** A list that contradicts the order starts another, of 11 KB. That takes two groups next to each other in the order that no list has had together, such as one stopped while the other was added.
A list that lacks 500 scattered groups takes about 500 bytes.

**Cost.** It is part of disk format 7 and the new wire versions. Unpacking a list passes over all groups once.

**Tests.** `AdminCommandsTest.runsOpenOnEverOtherGroupsOfALargeCluster` and `GroupListsTest`.
