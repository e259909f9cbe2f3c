# Another cluster empties a damaged disk

Status: fixed

A reviewer, a model, found it on real processes. The last disk of a lost cluster had one wrong byte in its map, and started beside a new cluster at its seeds. A dump had 300 events before that start, and none after it.

`UntrustedNode` took the cluster's id from the unread map, and so sent 0, which every cluster accepts. No group of the new cluster needed the stranger, and that passed for leave to empty the disk. The node now sends its superblock's id, and other clusters ignore it.

The same mistake was within one cluster: nobody speaks for a group that a salvaged controller has forgotten. `StoredGroups.mayHoldMoreThan` now keeps a disk that has events of a group which the leave doesn't list. That case was found by reading. [A group that was founded again](starting-a-recovered-disk-destroys-its-events.md) is another bug.

The cost is that an operator must empty such a disk. `FormedAnewScenarioTest.aDamagedDiskOfTheFormerClusterIsNotEmptied` and `ForkedHistoryScenarioTest.leaveToEmptyADiskDoesNotCoverGroupsThatWereForgotten` show it. The second asks `StoredGroups` itself, since a first draft that made the map unreadable passed without the fix.
