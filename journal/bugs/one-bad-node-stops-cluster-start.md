# One node that couldn't start kept `cluster start` from running the others

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** One of three stopped nodes had a shortened file, or its port was taken. The command left no node running, and advised leaving out an option that nobody had given.

**Cause.** Reopening a cluster was all or nothing, as making one is.

**Fix.** On reopening, every node that can start is left running. The command waits until they answer, and then fails, naming the rest. While a seed's port is taken, blank nodes are held back, since they might join another cluster there. Only a new file is given a capacity.

**Cost.** An interrupted reopening leaves its nodes running.

**Tests.** `SetupIT.aNodeThatCannotStartLeavesTheOthersServing`.
