# An owner with a slow uplink resigns again and again if only it can be elected

Status: fixed

**Found by** the uplink tester, a model. The resignations came with [the fix for a slow uplink](slow-uplink-keeps-groups.md). The stall is older.

**How it shows.** Of three nodes, one's uplink falls to 3 or 5 Mbit/s for 40 s, while the other two can't reach each other. It resigns every 7 s, and its groups mostly have no owner.
In three trials 137 to 186 of about 400 reads got `NO_MAJORITY`, against 0 and 15 before that fix. With or without the fix, a group finished no event for 39 s. None was lost or finished twice.

If a follower is dead instead, the slow node keeps its groups, and under half the load is saved. A group finished nothing for 6 s in one trial, and for 40 s in another. When it had resigned before that death, the two nodes carried the whole load.

**Cause.** `UplinkMonitor` asks whether the followers are a majority, and not whether they reach each other. The successor needs the old owner's vote, which it doesn't get, as that node's log is longer.
The old owner waits for several election timeouts, wins, and finds the same entries late again.

**Fix.** Each node names the neighbours that it takes to be down. An owner resigns only to a member that reaches a majority without it. Otherwise it tries plain handovers.

The stall where the slow node is needed for a majority was [a bug of its own](slow-uplink-keeps-groups-beside-a-dead-node.md), whose fix lets such an owner count itself.

**Test.** `SlowUplinkScenarioTest.groupsHaveAnOwnerAlthoughTheFollowersCannotReachEachOther`. Before, some group had no owner for 35 of 40 s.
