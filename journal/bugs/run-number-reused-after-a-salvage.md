# After a partial salvage, a forgotten run's number can be opened anew

Status: open

**Found** while [forgotten runs](../forgotten-runs.md) were tried on real processes.

**How it shows.** The controller is salvaged with `--group`, while every node that knows of a run is down. The run's number is opened anew. Groups that were not salvaged then return with the first run's events.
No read or ledger has those. Workers are offered them, but can't finish them through a gateway, which sends a verdict to the new run's group.

The status names the run and the nodes, and advises `evbuf dump`. On six nodes the dumps had 400 of 400 fragments.

**Why it stays.** Nothing that runs knows that the number is taken. To refuse every new run until all groups have been heard would defeat a partial salvage.

**Test.** `ForgottenRunScenarioTest.andCanBeRead` is expected to fail. The case before it is the control.
