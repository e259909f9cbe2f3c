# An heir with a stale map records no gap

Status: fixed

**Found by** reading the code, and shown in the simulator.

**How it showed.** A node was down while a run was opened and put. A group was salvaged on it with `--group`, while the controller was stopped. The controller then returned with the run.
The group's events were in no ledger, and no gap said so.

**Cause.** Gaps were taken once, from the heir's log and its map.

**First fix.** The owner added a gap for each run that turned up, until a map showed the salvage. So a run that was opened just after the salvage got a needless gap.

**Fix.** An heir [is named in the controller's map first](salvage-gives-no-account-of-runs-it-never-heard-of.md), and the naming ends the group's earlier generations. So the map that it starts from has every run that can have lost events, and the first rule is gone.

**Tests.** `ForgottenRunScenarioTest.anHeirThatNeverHeardOfARunHasAGapInIt` and `aRunThatIsOpenedJustAfterTheNamingHasNoGap`.
