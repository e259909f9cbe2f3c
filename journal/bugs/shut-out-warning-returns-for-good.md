# The warning about a shut-out node returns once its successor is taken away

Status: fixed

The operator's tester, a model, found it. A shut-out node was dumped and emptied, as advised. When the new node was later drained and stopped, the status again said that it had missed a salvage. The advised `node declare-lost` changed nothing, since that means the newest disk at an address.

The old disk counted as replaced only while its address was in use. The controller now records it as lost when a new node joins at its address. And `declare-lost` means the shut-out disk if none at the address is still looked for.

I first took the disk that had joined last for the address's last. A reviewer, a model, showed that this hid a shut-out disk which had been moved to the address of a lost node.

`PlannerTest.aShutOutDiskIsGivenUpOnceANewNodeHasItsAddress` and `SalvageFindingsTest.alsoIfItWasMovedToTheAddressOfALostNodeThatJoinedLater` show it.
