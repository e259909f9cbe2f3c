# `node drain` calls a node empty that has the only copies of events

Status: fixed

The operator's tester, a model, found it. A node had missed a salvage of the controller, and ran idle with 25 saved events that the cluster lacked. The drain of its server exited 0 with "is empty, and can be stopped", and the manual's next step is to empty its folders.

**The cause.** The command went by the nodes' reports, and took a node without one for a node without data. A node that is shut out or won't rejoin sends none, and lost nodes were not even among those that a server's name meant.

**The fix.** Before it says "empty", the command looks for `UndrainedDisks` at every address that was named: nodes that are shut out, that won't rejoin, or that are silent in a cluster which has had a salvage. The last may have replicas that the salvage has outdated. It names them and fails.

**The cost.** In a cluster that was ever salvaged, a drain that names a stopped node fails after 15 s, until that is started or declared lost. The replicas move all the same.

`DrainCommandTest.norIsOneThatIsShutOutHoweverItIsNamed` and the two tests after it show it.
