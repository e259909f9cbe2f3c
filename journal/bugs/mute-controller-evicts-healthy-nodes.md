# A controller that can't send data takes healthy nodes for sick

Status: fixed

**Found by** the simulator, in one seed. It was not shown on real processes.

**How it showed.** The large packets of the controller's owner were lost. Three of its six links stalled, so it dropped those nodes' reports and set about replacing them, while the dead node's place in its own group stayed unfilled.

**Cause.** The controller judges sickness by its own links. An owner stepped down only when its entries were stuck at a majority. Here small entries still reached one. With all links stalled, it has nothing to log.

**Fix.** A node with one stalled data link probes all its neighbours with large packets, as the neighbours of that link's other end already did. If most of its links then stall, it hands its groups over, like a node that most can't reach.

**Cost.** While a node has a stalled link, it sends each neighbour 10 KB a second.

**Tests.** `SickNodeScenarioTest.anIdleControllerThatCannotSendDataIsHandedOver` and `aControllerWhoseLargePacketsAreLostIsHandedOverOnceOneLinkHasStalled`.
