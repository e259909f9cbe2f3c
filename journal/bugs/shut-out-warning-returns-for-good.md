# The warning about a shut-out node returns once its successor is taken away

Status: fixed

The operator's tester, a model, found it. A shut-out node was dumped and emptied, as advised. When the new node was later drained and stopped, the status again said that it had missed a salvage. The advised `node declare-lost` changed nothing, since that means the newest disk at an address.

The old disk counted as replaced only while its address was in use. It now does once any later disk has had the address. So the warning is always about the disk that the advice reaches.

`SalvageFindingsTest.butNotOnceItWasReplacedThoughItsSuccessorHasGoneToo` shows it.
