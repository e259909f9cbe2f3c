# 39. Choosing one of two histories keeps the other's map

Status: fixed

**Found by** the tester of the operator's tools, a model. After the operator had kept the second history, its saved run was "not opened". The same happened the other way round,
and two maps were seen spliced.

**Cause.** Nodes take any map with a higher version, and both histories counted on from the same one. Salvage of the controller then preferred the cached map to its log's.

**Fix.** Giving a witness up begins a new era of terms. The controller's first command in an era now skips to that era's first version, far above those of the history that it lacks.
No edit leads there, so every node takes the whole map, and none can splice the two.

That makes the witness's cached map the second history's too. So salvage keeps a replica's own map if the cached one lacks a run that the replica has committed.
My first form compared them after applying the uncommitted entries. A run that was never opened would then have cost the runs that only the cache knew.

| Option | Why not |
|---|---|
| Ignore the map of a node whose controller replica has diverged | It may be taken before the logs are compared, and nodes outside the controller have it too |
| Have salvage ignore the cached map | That may alone know a run that was opened |
| Skip versions as the new era's first entry is applied | Replicas that replay an entry from 0.6.0 would differ from those that applied it then |

If the first history neither opened nor changed a run, keeping it keeps the second's records of nodes and runs.

The tester's script no longer gets two histories, as no timer gives a witness up. They now take a `declare-lost` that ends the controller's wait and isn't recorded.
The repair tester, a model, got them on six real nodes, by ending that command just after the controller's election. Only the controller's group then has two.
With either history kept by the manual's steps, once each, all 200 fragments of its run could be read, and none of the other's filled runs was listed.

**Cost.** Nodes and clients fetch the whole map once in each era.

**Tests.** `SalvageScenarioTest.theMapOfTheHistoryThatWentOnIsKept` and `theMapOfTheHistoryThatIsSalvagedIsKept`.
