# A salvage of the controller can forget a run whose events survive

Status: fixed

**Found by** `RandomSalvageScenarioTest`, in seeds 261, 395, 415 and 512.

**How it showed.** A run was opened. Within 5 s a node crashed, and before it heard of the run again, every other node that knew of it was lost for good.
After the salvage its groups held events of the run, but reads got "run 7 has not been opened", and no gap was listed.

**Cause.** A node's copy of the map is saved only by its next checkpoint, whereas a group's entries are synced at once. The controller then carried on from a map that was older than the groups.

**Fix.** The controller [restores such runs from the groups](../decisions/forgotten-runs.md).

**Test.** `SalvageScenarioTest.alsoOneThatWasOpenedJustBefore`, and `ForgottenRunScenarioTest`.
