# A salvage gives no account of a run that its heir has not heard of

Status: open

Harm: misleading

Meanwhile: take every run that was unfinished at a salvage for incomplete, and the listed ranges for a hint. Look at `run show` again afterwards.

A reviewer, a model, found it in the journal. Gaps come from the heir's log and map. If another node's map has the run, the gap is logged later, and the command doesn't print it. If none has, nothing names the run.

By reading, the account can err in two more ways. A stale heir may log a run's close before its gap, which is then skipped. And a set-aside replica that becomes an heir counts its uncommitted puts and marks as built, which shifts the ranges.

The mark of a run could follow from generations, as a judge's silence does, and the command could say that any later run is lost. That has not been tried.

`SalvageAccountScenarioTest.andOfOneThatTheHeirHasYetToHearOf` shows the command's silence.
