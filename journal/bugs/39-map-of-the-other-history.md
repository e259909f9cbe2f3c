# 39. Choosing one of two histories keeps the other's map

Status: open

**Found by** the tester of the operator's tools, a model. After the operator had kept the second history, its saved run was "not opened".

**Cause.** Nodes take any map with a higher version, and both histories count from the same one. Salvage of the controller then prefers the cached map to its log's.

**What has changed.** No timer gives a witness up any more, so the tester's steps make no second history. A witness that the map records as lost is never heard again, nor is its map.
What is left takes a rolled-back disk, a `declare-lost` of its only witness that ends the controller's wait and is then refused, and that witness's return.

**What was considered.** None of it was built.

| Option | Why not |
|---|---|
| Ignore the map of a node whose controller replica has diverged | It may be taken before the logs are compared, and nodes outside the controller have it too |
| Have salvage ignore the cached map | That may alone know a run that was opened |
| Skip versions when a witness is given up, as salvage does | Keeps the second history's map. To keep the first's, salvage must tell a later map from one of another history, so versions must name their history, in the protocol and on disk |

**Test.** `SalvageScenarioTest.theMapOfTheHistoryThatWentOnIsKept`, which is expected to fail.
