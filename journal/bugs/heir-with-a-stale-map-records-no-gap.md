# An heir with a stale map records no gap

Status: fixed

**Found by** reading the code, and shown in the simulator.

**How it showed.** A node was down while a run was opened and put. A group was salvaged on it with `--group`, while the controller was stopped. The controller then returned with the run.
The group's events were in no ledger, and no gap said so.

**Cause.** Gaps were taken once, from the heir's log and its map.

**Fix.** The owner adds a gap for each run that turns up, open or closed, until a map shows the salvage.

**What is left.** A run that is opened just after the salvage gets a needless gap, if the owner hears of it no later than of that map.

**Since then,** an heir [gets the controller's map first](salvage-gives-no-account-of-runs-it-never-heard-of.md).

**Test.** `ForgottenRunScenarioTest.anHeirThatNeverHeardOfARunHasAGapInIt`.
