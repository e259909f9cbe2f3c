# A new controller accepts a drain that leaves too few zones

Status: fixed

**Found by** the simulator, on `0493a935`, at seed 9032541, and on `85ebbff4` at seed 9047855.

**How it showed.** One of three nodes had come back on an empty disk. Its drain was accepted, and the groups stayed at two copies, as no node was left to take the third.

**Cause.** For its first 3 s a controller gives every node the benefit of the doubt. The drain's count of zones "with a node up" so included dead nodes, here the drained node's own former identity.

**Fix.** It counts the nodes that have reported. If those that are yet to be heard would make the difference, the client is told to ask again, as for `declare-lost`.

**Cost.** A drain just after a change of the controller may wait for up to 3 s.

**Tests.** `NewControllerScenarioTest`.
