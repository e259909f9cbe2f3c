# Background jobs on its neighbours hide a starved node

Status: open

Harm: stall

**Found by** an independent tester, a model.

**How it showed.** Three idle nodes had a core each. One lost 80% of its core, was unfit after 0.2 s, and handed its groups over. Then a job of the lowest priority (`chrt -i`) ran beside two of the nodes. The third lost 80% for 6 s, stayed fit and kept its groups.

**Cause.** A node compares itself with its neighbours' [lower bound](../fitness.md#what-a-node-can-get), which is their idle time plus their loop's use. Such a job leaves no idle time, though it gives way at once. By the formula, a node with a fifth of a core then counts as starved only if its neighbours' loops are over half busy.

**Why it stays.** That bound is what keeps nodes on shared processors from deposing each other. Time that the kernel counts as `nice` could be added to it, which has not been tried.

**Test.** `AssessorTest.soItIsBesideMachinesWhoseSpareTimeGoesToBackgroundJobs` is expected to fail.
