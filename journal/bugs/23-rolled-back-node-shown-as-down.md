# 23. The status showed a rolled-back node as down

Status: fixed

**Found** by the auditor, a model.

**How it showed.** A rollback and a wipe had stopped some groups. The status called the rolled-back node down, though it ran, and advised a restart where only a salvage helps.

**Cause.** A node that distrusts its disk sends no reports, and refused a request for one just as an unreachable node would.

**Fix.** It refuses that request with `DAMAGED`. A status asks each silent node, lists such a one as `untrusted`, and counts its disk as lost when it chooses its advice.
Letting the node report was no way out: every command that reads reports would have taken it for a member that is up.

**Cost.** A machine that doesn't answer delays a status by 0.3 s. The controller's log is written from reports alone, so it says "down, or unable to report" (`ChangeLogTest`). Up to 0.15.0 it said "down". The node's own log has the cause.

**Tests.** `RestartScenarioTest.theStatusTellsARolledBackNodeFromOneThatIsDown`, `DiagnosisTest.aRolledBackNodeIsNotDownAndCountsAsALostDisk`.
