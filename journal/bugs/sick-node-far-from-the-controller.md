# A node that gets no data is replaced only if it shares a group with the controller

Status: fixed

**Found by** the simulator, on `db5e9e5e`, at seed 8062059.

**How it showed.** Heartbeats reached a node, and no entries did. Its groups stayed at two copies without end. In a large cluster that is the usual case, since few nodes are the controller's neighbours.

**Cause.** The controller judges a node by its own links to it, and tested its data link only to its neighbours.

**A second case.** A node asked others to test their links to it only when a neighbour had complained. A new node that gets no state has no neighbour, so moves to it neither ended nor were called off.

**Fix.** A node asks for tests when any peer complains. The controller tests its data link to each node whose report asks so.

**Rejected.** Testing the links to all nodes all the time: that is hundreds of handshakes at each change of the controller.

**Cost.** A packet of 10 KB a second from the controller to each node that a peer's data doesn't reach.

**Tests.** In `SickNodeScenarioTest`, `aNodeThatGetsNoDataIsReplacedThoughItSharesNoGroupWithTheController` and `movesToANewNodeThatGetsNoDataAreCalledOff`.
