# A fence between the histories that a salvage forks

This is a plan, and is not built.

A salvage of the controller forks history. Both sides go on counting groups, generations, runs and map versions, and every guard compares those numbers. `ForkedHistoryScenarioTest` has five open bugs with that root.

The map and each packet should carry a *lineage*: the time of the controller's last salvage, above any known one. A disk of an earlier lineage is never heard again, and never emptied. The command names the absent nodes before it asks, the status names them afterwards, and their events come back by dump and replay.

A reviewer's prototype ended four of the five on real processes, in one run each. It also failed 26 of 83 salvage scenarios, of which those that were read expect an absent node to rejoin.

Founding new groups in a later generation mends only two of the bugs. A new cluster id stops every client, and leaves the old majority serving.

The fifth bug needs nodes to ask before they serve. An old majority and a client that reach no current node see just what a controller's outage shows, so only a lease could stop them, and that would stop open runs in such an outage.
