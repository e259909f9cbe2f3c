# 70. One ready event that nobody asked for kept a clogged buffer full

Status: fixed

**Found by** a tester who followed up leads, a model.

**How it showed.** A closed calibration run had left one complete event. The main run clogged the buffer, and its farm, which asked for that run alone, got nothing for good.

**Cause.** Any ready event of any run stopped the node's timer.

**Fix.** A node notes which runs filters ask for. Only the events of runs that a run's filters take count as something to claim. While nobody has asked for a run, any run's do,
as giving its events up would then free nothing. [The rule](54-space-too-soon.md) has the rest.

**Cost.** None beyond that rule's.

**Test.** `LastResortScenarioTest.althoughAnotherRunHasAnEventThatNobodyAsksFor`.
