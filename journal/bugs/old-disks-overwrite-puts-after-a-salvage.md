# Old disks that return after a salvage can overwrite newer puts

Status: open

Harm: loss

Meanwhile: after a salvage of the controller, never start a node that missed it on its old folder. Dump it, and empty it.

The tester of the operator's tools, a model, found it. The only survivor had been down while nodes were added. The cluster was salvaged and regrown, and the old nodes were started. Up to 184 of a new run's 1,000 saved events vanished, or all nodes crashed.

The salvaged map lacks the newer groups, so `Placer.addGroups` founds their numbers again, in generation 0. Two unrelated logs then pass for one group. The fix that is planned is [a fence between the histories](../salvage-fence.md).

`ForkedHistoryScenarioTest.whatIsPutAfterTheSalvageOutlivesTheReturnOfForgottenGroups` shows it. The simulator's checks stop it as the two logs mix.
