# `cluster wait SERVER` returned before all the server's nodes had joined

Status: fixed

**Found by** the auditor of this journal, a model.

**How it showed.** It was found by reading. With one of a new server's nodes still filling its file, or without its drive, the wait ended.

**Cause.** The cluster knew only of the nodes that had reported.

**Fix.** A server tells each node the address of its next, in a ring, and the node reports it. The wait for a server includes every address that its nodes name.

**Not chosen.** Probing the next ports misses a node that doesn't listen yet.

**Cost.** An address in each report. The wait for a server by name fails for as long as one of its nodes can't start.

**Tests.** `ServerIT.theWaitForANewServerLastsUntilAllItsNodesHaveJoined`.
