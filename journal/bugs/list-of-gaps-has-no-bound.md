# A salvage's list of gaps has no bound on its size

Status: fixed

A reviewer, a model, found it by reading. A group that starts empty has a gap in every run that there ever was. Its heir answered with them all, in one frame, and the command printed them for each group.

The heir now lists the gaps of all unclosed runs, of which there are at most 2,048, and of the 32 highest closed ones. The command says so, and `run show` has the gaps of any run.

`SalvageAccountScenarioTest.ofManyClosedRunsItListsTheHighestAndEachLedgerHasItsOwn` shows it.
