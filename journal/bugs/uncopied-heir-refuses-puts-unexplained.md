# A salvaged group refuses puts, and nothing says why

Status: fixed

The tester of the core, a model, found it in [the fix that makes such a group refuse](saved-means-one-disk-after-a-salvage.md). A cluster that 0.14.0 had salvaged down to one node still counted its absent nodes after the upgrade, and so refused every put.
The puts said that the owner didn't answer, and the status that too many groups had no owner.

The refusal is right until those nodes are declared lost. The put now carries the owner's reason. The heir reports its state, and the status names the groups and what ends it.

`AfterSalvageScenarioTest.besideADeadMemberItSaysWhyItRefusesPutsUntilThatIsDeclaredLost` and `SalvageFindingsTest` show it.
