# The salvage command leaves out the gaps that lost events

Status: fixed

The tester of the operator's tools, a model, found it. 144 saved events of run 7 were gone, and the command listed only gaps of closed runs with higher numbers.

An heir answered with the 20 gaps of its highest runs. It now gives them all. Leaving out closed runs was rejected, as they can lose events too.

A group that starts empty now prints a line for every run. Past 1,000 gaps, JSON has five ranges for each, and sets `more`.

`SalvageAccountScenarioTest.itListsTheGapsOfEveryRun` shows it.
