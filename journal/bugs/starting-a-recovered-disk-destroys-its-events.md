# Starting a recovered disk after a salvage can destroy its events

Status: open

Harm: loss

Meanwhile: dump a node that missed a salvage of the controller before you start it, and then start it on an empty folder.

The tester of the operator's tools, a model, found it. Two recovered disks had 1,000 saved events. After their start, 252 were neither there nor in the cluster.

[Forgotten groups are founded again](old-disks-overwrite-puts-after-a-salvage.md) in the same generation, so `ReplicaState.isVouchedForBy` takes the new group's word that the old copies may go. The fix that is planned is [a fence between the histories](../salvage-fence.md).

`ForkedHistoryScenarioTest.aDiskKeepsItsEventsOfGroupsThatWereFoundedAgain` shows it. The simulator's checks stop it as the old replicas pass for the new group's.
