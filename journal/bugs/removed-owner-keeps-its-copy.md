# A removed owner that reboots keeps its old copy for ever

Status: fixed

**Found by** the simulator, on `db5e9e5e`, at seed 8066484.

**How it showed.** Every event had finished, and one node still held 24 of them, in a group that had removed it. Their space never came back.

**Cause.** As the owner, it had logged a change of members that never committed, at a later index than the change that removed it. So no map was newer than its own members.
For that case it asks the owner, and discarded its replica if its own term was older than the owner's. But after a reboot a replica takes the term of its witnesses. A vote raises it too.

**Fix.** It goes by the term of its last entry. That is what shows that neither this owner nor a later one has counted on it.

**Cost.** None.

**Tests.** `StrayReplicaScenarioTest`.
