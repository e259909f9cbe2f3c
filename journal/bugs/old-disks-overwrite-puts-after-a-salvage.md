# Old disks that return after a salvage can overwrite newer puts

Status: fixed

The tester of the operator's tools, a model, found it. The only survivor had been down while nodes were added. The cluster was salvaged and regrown, and the old nodes were started. Up to 184 of a new run's 1,000 saved events vanished, or all nodes crashed.

The salvaged map lacks the newer groups, so `Placer.addGroups` founded their numbers again, in generation 0. Two unrelated logs then passed for one group. Now [a fence between the histories](../decisions/salvage-fence.md) shuts those nodes out, with their disks. The cost is that each must be dumped and emptied.

`ForkedHistoryScenarioTest.whatIsPutAfterTheSalvageOutlivesTheReturnOfForgottenGroups` shows it, and demands the old run's events from the dumps.
