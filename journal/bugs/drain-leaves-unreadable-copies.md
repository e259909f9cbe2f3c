# A drain gives up an only copy that is unreadable for a minute

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](passing-read-error-loses-data.md).

**How it showed.** A node of a cluster with one replica was drained during a read error of two minutes. The command said that it could be stopped, and the fragment stayed `DAMAGED` after the error had passed.
With three replicas that all failed, the drain took its copy away at once. Three repairs in a row took all three.

**Cause.** A payload that no voter could read counted as lost, and held up no change of members. One replica only put that off by 60 s.

**Fix.** The timer is gone. Each follower says whether it keeps damaged copies of none, some or all of what it lacks (`DamagedShare`). While no other member can read the payload, `MemberChange`
removes no working voter that has such a copy. That covers drains and balancing; [moves between zones](unreadable-fragment-doubles-a-zone.md) were later let through. A voter that is dead or sick is replaced, but stays as a learner, so it keeps its replica
and a drain of it doesn't end. Replicas that lack such a payload also ask the learners. A disk that is no longer trusted isn't emptied while it may have the last such copy.
The owner reports the first few such events, and the status, `cluster wait` and `node drain` name them. Deleting them ends the wait, and so does `declare-lost`.

**Looked at, and left.** `zone out` frees no replica. Salvage keeps the chosen replica's damaged copies, and asks before it drops the rest.

**What didn't do.** At first a dead voter was removed if another kept a damaged copy. But the error may pass on the dead one alone, as after a reboot, and it then freed the only good copy.

**Not built.** Waiting only for reads that give EIO: wrong bytes can pass too. An option that gives up just the fragment: existing commands can give up its event.

**Cost.** A drain beside a dead sector that has the only copy needs an operator. A dead node stays a member of such a group until the event is gone, or it is declared lost.
One byte in each acknowledgement, and two fields in a node's report, so both wire versions rise.

**Tests.** `PassingReadErrorScenarioTest`: `anOnlyReplicaIsNotDrainedWithoutItHoweverLongTheErrorLasts`, `aDrainKeepsTheOneOfThreeCopiesOnWhichTheErrorPasses`, `aDrainKeepsACopyWhileItsNodeIsStoppedToBeMended` and
`repairsOneAfterAnotherKeepEveryCopy` failed before. `aDrainEndsOnceAnotherCopyCanBeRead` and three cases of `LostPayloadScenarioTest` hold that drains still end.
`NodeCommandsTest.aDrainNamesWhatItCannotReadAndEndsOnceThatIsDeleted` runs on real files.
