# An emptied node's late report made the controller take its successor for dead

Status: fixed

**Found by** a model that read the code, and saw that [relayed reports](half-cut-controller.md) can reach the controller out of order.

**How it showed.** Only in a test of the planner. A node was emptied and came back under a new identity. Then a report of the former one arrived.
The controller put that back in the map, and began to move the working node's replicas away. No data was at risk, as owners remove only voters that they can spare.

**Cause.** Whichever identity had last reported from an address counted as the one that is there.

**Fix.** An identity that has lost an address is not heard from it while its successor reports from there (`NodeLiveness`).

**Left as it is.** One identity's older report can still take the place of its newer one, until the next. The controller then knows what a lagging link would let it know.
Nothing final follows from that: members are taken only by a rising index, a closed run stays closed, dropped nodes are forgotten by the map's version, and owners are asked before a disk is emptied.

**Cost.** A former disk that really returns is heard up to 3 s later. A new controller that first hears of the former identity by a late report still believes it, for 3 s and not for 1 s.

**Test.** `PlannerTest.aLateReportOfAnEmptiedNodeDoesNotOustItsSuccessor`.
