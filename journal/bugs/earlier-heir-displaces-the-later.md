# The heir of an earlier salvage can displace that of a later one

Status: open

Harm: loss

Meanwhile: never start an earlier heir on its old folder. If you have, dump the nodes that the status names.

A tester, a model, showed it on real processes. Of 300 fragments that were saved after the second salvage, 149 read as absent once the first heir returned, and other values for them got `SAVED`.

Heirs that never met start generations of the same round, and `Generation.ofSalvage` ranks them by their places, not by time. By reading, two heirs outside the group can even share a place in a cluster of over 55 nodes, and then their logs pass for one. The fix that is planned is [a fence between the histories](../salvage-fence.md).

`ForkedHistoryScenarioTest.anEarlierHeirDoesNotDisplaceTheLater` shows it.
