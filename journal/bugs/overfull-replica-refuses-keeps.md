# Beside an overfull replica, every keep with a result gets `FULL`

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of bugs 44 and 45, which is kept, since those stopped a cluster for good.

**How it showed.** With events whose index outweighs their payload, no keep with a result passed for 60 s, though nothing was kept and no archiver could make room. Deletes worked. It took one of these:
a node's loss among four that were 85% full; a small node's return beside two large ones; or the upgrade of a nearly full file. With 40 fragments of 2 KB a small node's return did not do it.

**Cause.** `Space.fitsResults` wants two spare segments on the fullest replica, but states, blocking entries and a start may use them all. So a group's reserve for results was set aside nowhere.

**Fix.** Every replica's index is charged 32 KB of results from the start, in a peer's offer of a state too (`ReplicaState.snapshotBytes`). An entry whose results fit that adds nothing, so a follower takes it like a delete.
The owner takes as many of a message's keeps as fit, and the rest wait for archivers. Beyond the reserve a full group takes up to 256 KB, as before, if there is room. A replica that has taken no entry for seconds
is no longer asked for that room, unless a majority needs it: it waits for a state that will fit only once the group has drained.

**What failed.** Setting all 256 KB aside takes 12 MB of a node, which is a seventh of the smallest. In the simulator, a reserve of an eighth of a segment made an existing scenario's events no longer fit.

**Cost.** 66 KB of the file for each replica, so 1.6 MB of a node as a rule. A file that 0.7.0 left with less than that spare is enlarged at its first start, by about three segments. A node that is merely full has three spare.

**Tests.** `SpaceScenarioTest.aKeepPassesThoughOneReplicaIsOutgrown` and `anOverfullReplicaThatAMajorityNeedsTakesResults`.
