# A salvage gives no account of a run that its heir has not heard of

Status: fixed

A reviewer, a model, found it in the journal. Gaps came from the heir's log and map. If another node's map had the run, the gap was logged later, and the command didn't print it.

- The controller's heir now gets the newest map of any survivor, and every other heir [is named in the controller's map](../decisions/salvage-fence.md) before it starts. So it records each gap before it logs anything, a close included.
- The command names the runs that only groups' logs knew.
- It says that any run which the cluster now lacks is lost. Those [can't be named](salvage-cannot-name-an-unknown-run.md).
- A replica that was set aside and became an heir took its uncommitted puts for its progress, so its ranges began too late. Its gaps are now whole runs.

`SalvageAccountScenarioTest.andOfOneThatTheHeirHasYetToHearOf`, `UnlistedLossesTest` and `DeposedHeirScenarioTest.andItsPutsOfALaterEventDoNotMoveTheRanges` show it.
