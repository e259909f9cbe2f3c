# Nodes that return after a salvage confirm puts that the cluster never gets

Status: open

Harm: loss

Meanwhile: before a salvage, make sure that the absent nodes can't wake or start. If they have, a dump of them has those puts.

The tester of the operator's tools, a model, found it. Four of seven nodes hung, were salvaged, and woke while the others paused for 1.5 s. 384 fragments got `SAVED`, and were then in no read.

The old majority serves until it gets the new map. A node that wakes or starts should ask before it serves. That can't help nodes that reach no current one, as [the plan for a fence](../salvage-fence.md) explains.

`ForkedHistoryScenarioTest.nodesThatReturnAskBeforeTheyServe` shows it, with an heir whose answers are slow.
