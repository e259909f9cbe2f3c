# After a salvage, a slot may refuse all its new events with no busy signal

Status: fixed

A salvaged group judges no more in the runs that were open. If both judges of a slot were salvaged, its healthy home gets no range again,
and its puts end in `NO_MAJORITY`. Without stand-ins, a salvage ends all refusals.

That price was planned, but nothing stops the trigger: every group has an owner, so the busy signal stays down. The status doesn't name the cause, and once advised a lower rate.
It is not rare. Of four salvages with three of nine nodes down, two left 5% and 6% of new puts refused. A new run took them all.

**Fix.** The map has each group's generation, and each run's record of them. So every node finds such runs (`ClusterMap.runsLackingJudges`), and signals `STOPPED` until they are closed.
One slot is enough, since it never recovers, unless `--max-stopped` allows all. The status names the runs, and counts their slots among the refused puts. A salvage reaches the map only while the controller works.

The rule is part of `ClusterMap.tooManyStopped`. A first try (`6692b1ee`) had it in the nodes alone. But a client that reaches both sides of a split network judges by that method, and would have overruled them.

**Rejected.** The home could take the slot's ranges unruled. But nobody knows any more which of them had gone to the stand-in, so a range could get two holders.

**Tests.** `StandInEdgesScenarioTest.aSlotWhoseJudgesWereBothSalvagedTakesPutsOrStopsTheTrigger`, and two cases of `SalvageFindingsTest`.
