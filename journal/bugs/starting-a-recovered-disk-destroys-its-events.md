# Starting a recovered disk after a salvage can destroy its events

Status: fixed

The tester of the operator's tools, a model, found it. Two recovered disks had 1,000 saved events. After their start, 252 were neither there nor in the cluster.

[Forgotten groups were founded again](old-disks-overwrite-puts-after-a-salvage.md) in the same generation, so `ReplicaState.isVouchedForBy` took the new group's word that the old copies may go. Now no word crosses [a fence between the histories](../decisions/salvage-fence.md), and the disk is kept as it is.

`ForkedHistoryScenarioTest.aDiskKeepsItsEventsOfGroupsThatWereFoundedAgain` shows it.
