# After a salvage, a slot may refuse all its new events with no busy signal

Status: open

A salvaged group judges no more in the runs that were open. If both judges of a slot were salvaged, its healthy home gets no range again,
and its puts end in `NO_MAJORITY`. Without stand-ins, a salvage ends all refusals.

That price was planned, but nothing stops the trigger: every group has an owner, so the busy signal stays down. The status doesn't name the cause, and once advised a lower rate.
It is not rare. Of four salvages with three of nine nodes down, two left 5% and 6% of new puts refused. A new run took them all.

`cluster salvage` now advises a new run. The controller knows each group's generation and each run's record of them, so it could raise the signal, and the status could name the run.
`StandInEdgesScenarioTest.aSlotWhoseJudgesWereBothSalvagedTakesPutsOrStopsTheTrigger` shows it.
