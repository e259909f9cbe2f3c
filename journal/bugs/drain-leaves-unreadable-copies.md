# A drain gives up an only copy that is unreadable for a minute

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](passing-read-error-loses-data.md).

**How it showed.** A node of a cluster with one replica was drained during a read error of two minutes. The command said that it could be stopped, and the fragment stayed `DAMAGED` after the error had passed.
With three replicas that all failed, the drain took its copy away at once. Three repairs in a row took all three.

**Cause.** A payload that no voter could read counted as lost, and held up no change of members. One replica only put that off by 60 s.

**Fix.** The timer is gone. Each follower says whether it keeps damaged copies of none, some or all of what it lacks (`DamagedShare`). While no other member can read the payload, `MemberChange`
removes no voter that has such a copy. That covers drains, balancing and moves between zones, and a draining node that is stopped to be mended. A voter that has failed is still replaced, unless it has the last copies,
and a disk that is no longer trusted is kept by the same rule. A replica with damaged copies also asks learners, which may have fetched one in time.
The owner reports the first few such events, and the status, `cluster wait` and `node drain` name them. Deleting them ends the wait, and so does `declare-lost`.

**Looked at, and left.** `zone out` frees no replica. Salvage keeps the chosen replica's damaged copies, and asks before it drops the rest.

**Not built.** Waiting only for reads that give EIO: wrong bytes can pass too. An option that gives up just the fragment: existing commands can give up its event.

**Cost.** A drain beside a dead sector that has the only copy needs an operator. A group with such a fragment isn't repaired if the voter that dies is draining, or has its last copy, until that is declared lost.
One byte in each acknowledgement, and two fields in a node's report, so both wire versions rise.

**Tests.** `PassingReadErrorScenarioTest`: `anOnlyReplicaIsNotDrainedWithoutItHoweverLongTheErrorLasts`, `aDrainKeepsTheOneOfThreeCopiesOnWhichTheErrorPasses`, `aDrainKeepsACopyWhileItsNodeIsStoppedToBeMended` and
`repairsOneAfterAnotherKeepTheLastCopy` failed before. `aDrainEndsOnceAnotherCopyCanBeRead` and three cases of `LostPayloadScenarioTest` hold that drains still end.
`NodeCommandsTest.aDrainNamesWhatItCannotReadAndEndsOnceThatIsDeleted` runs on real files.
