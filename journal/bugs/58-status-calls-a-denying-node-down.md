# 58. The status called a node with other credentials or another version down

Status: fixed

**Found** by the archive tester, a model, with the rest of bug 58.

**Cause.** Such a node can't report to the controller, and the status knew only the reports.

**Fix.** The status asks each silent node itself. One that refuses the link is listed as `incompatible`, with the reason that it gave. The controller's log is written from reports alone, so it says "down, or unable to report".

**Cost.** `ClusterStatus` has a list `unheard` where it had `untrusted`.

**Test.** `RunControlTest.theStatusNamesANodeWithOtherCredentialsAndWhy`.
