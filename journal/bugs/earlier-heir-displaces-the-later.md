# The heir of an earlier salvage can displace that of a later one

Status: fixed

A tester, a model, showed it on real processes. Of 300 fragments that were saved after the second salvage, 149 read as absent once the first heir returned, and other values for them got `SAVED`.

Heirs that never met started generations of the same round, and `Generation.ofSalvage` ranked them by their places, not by time. By reading, two heirs outside the group could even share a place in a cluster of over 55 nodes.

Now the controller's earlier heir is shut out by [a fence between the histories](../decisions/salvage-fence.md), which [needs the clocks to be roughly right](wrong-clock-picks-the-earlier-heir.md). Any other heir is named by the controller first, with a higher generation than the last.

`ForkedHistoryScenarioTest.anEarlierHeirDoesNotDisplaceTheLater` shows it, and so does `ReturnScenarioTest.anEarlierHeirOfOneGroupDoesNotDisplaceTheLater`.
