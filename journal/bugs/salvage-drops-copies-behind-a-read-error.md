# Salvage drops copies that a running node can't read just then

Status: fixed

**Found by** the repair tester, a model. [The search for holders](salvage-drops-what-a-running-node-holds.md) missed this case.

**How it showed.** Two of five replicas survive. One has the newest log, and the other the payloads of 1,000 events. A part of that one's disk fails its reads during the salvage, and works again after it.
The command waited a few seconds for the holder, and succeeded. Fewer than 200 fragments were left.

**Cause.** `SalvageSearch.supply` left out copies that had failed a read, so the heir took the holder for exhausted. The holder then discarded its replica.
Likewise for a payload in an unapplied entry: it was sent unchecked, failed its hash at the heir, and counted as absent.

**Fix.** An answer says whether it has left out damaged copies, and one that fails its hash counts as such. The heir takes all that the holder can read, refuses the salvage with that holder's name, and goes on asking.
If the disk never reads again, the operator stops that node for the salvage, which gives up only the unreadable copies. On real processes all 1,000 fragments are now left.

**Rejected.** Giving up after a time: no length of failure says that a disk is beyond mending.

**Cost.** Node protocol 9. One rotten last copy makes the operator stop its holder, and run the command again.

**Since then,** [a salvage discards nothing](../decisions/salvage.md), which took the place of that fix.

**Tests.** `SurvivorsScenarioTest.aCopyThatItsHolderCannotReadJustNowIsKept`, `anUnappliedEntryThatCannotBeReadJustNowIsKept` and `aDiskThatNeverReadsAgainCostsOnlyWhatItCannotRead`.
