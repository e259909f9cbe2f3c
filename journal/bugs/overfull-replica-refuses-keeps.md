# Beside an overfull replica, every keep with a result gets `FULL`

Status: open

**Found by** a tester of the fixes, a model. It came with the fix of bugs 44 and 45, which is kept, since those stopped a cluster for good.

**How it showed.** With events whose index outweighs their payload, no keep with a result passed for 60 s, though nothing was kept and no archiver could make room. Deletes worked. It took one of these:
a node's loss among four that were 85% full; a small node's return beside two large ones; or the upgrade of a nearly full file. With 40 fragments of 2 KB a small node's return did not do it.

**Cause,** as read in the code. `Space.fitsResults` wants two spare segments on the fullest replica, but states, blocking entries and a start may use them all. So a group's reserve for results is set aside nowhere.

**What is left.** Set that reserve aside in `Space`, and let followers take results from it. Asking only a majority for room would be simpler, but leaves the full follower behind the deletes that would free it. Neither has been built.

**Tests.** `SpaceScenarioTest.aKeepPassesThoughOneReplicaIsOutgrown` is expected to fail.
