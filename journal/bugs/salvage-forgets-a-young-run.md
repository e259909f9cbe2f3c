# A salvage of the controller can forget a run whose events survive

Status: open

**Found by** `RandomSalvageScenarioTest`, in seeds 261, 395, 415 and 512.

**How it shows.** A run is opened. Within 5 s a node crashes, and before it hears of the run again, every other node that knew of it is lost for good.
After the salvage its groups hold events of the run, but reads get "run 7 has not been opened", and no gap is listed. `evbuf dump` should still write those events, as it goes by the groups. That was not tried.

**Cause.** A node's copy of the map is saved only by its next checkpoint, whereas a group's entries are synced at once. The controller then carries on from a map that is older than the groups.

**Why it stays.** An earlier checkpoint would only narrow the window. The groups' records lack the run's list of groups, so the run can't be rebuilt from one of them.
A node would have to log the map's edit ahead of the group's entry. The command does warn that the latest changes to runs may be undone.

**Test.** `SalvageScenarioTest.alsoOneThatWasOpenedJustBefore` is expected to fail. The case before it is the control.
