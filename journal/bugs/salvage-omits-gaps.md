# The salvage command leaves out the gaps that lost events

Status: fixed

The tester of the operator's tools, a model, found it. 144 saved events of run 7 were gone, and the command listed only gaps of closed runs with higher numbers.

An heir answered with the 20 gaps of its highest runs. It now gives those of all unclosed runs, and [a bounded list of the others](list-of-gaps-has-no-bound.md). Past 1,000 gaps, JSON has five ranges for each, and sets `more`.

`SalvageAccountScenarioTest.itListsTheGapsOfEveryRun` shows it.
