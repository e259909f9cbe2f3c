# 61. A run opened just after a change of controller took stopped groups

Status: fixed

**Found by** the tester who kept a record of calls, a model.

**How it showed.** Two nodes had long been dead, and a group with them. A run that was opened within 3 s of the controller's restart kept that group for life, and 10 of its 70 puts got `NO_MAJORITY`.

**Cause.** A new controller counts every node as present until it has had the time to report. The list of groups took that for a fact.

**Fix.** A run takes only groups whose majority has reported. If a node that may yet report would add a group, the open waits.
A voter in its restart wait doesn't count while another voter of its group is down, since that group is stopped too.

**Cost.** After a change of controller an open waits for the reports, and for up to 3 s if a group is stopped.

**Tests.** `OrderScenarioTest.aNewControllerLeavesAStoppedGroupOutOfANewRun`, `AdminCommandsTest.aGroupListLeavesOutGroupsThatWaitForADeadNode`.
