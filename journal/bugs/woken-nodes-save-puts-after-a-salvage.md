# Nodes that return after a salvage confirm puts that the cluster never gets

Status: fixed

The tester of the operator's tools, a model, found it. Four of seven nodes hung, were salvaged, and woke while the others paused for 1.5 s. 384 fragments got `SAVED`, and were then in no read.

The old majority served until it got the new map. Now a node that starts, wakes or hears others again [asks before it serves](../decisions/salvage-fence.md). That costs up to 3 s if all running nodes do so beside a silent one. Nodes that reach no current one are [a limit](cut-off-majority-serves-after-a-salvage.md).

`ForkedHistoryScenarioTest.nodesThatReturnAskBeforeTheyServe` shows it, with an heir whose answers are slow. `ReturnScenarioTest` has kills, pauses and cuts, with and without the controller.
