# One clogged node stays full for as long as other groups flow

Status: open

**Found by** a tester of the fixes, a model. It came with the fix of bug 54, which is kept, since that gave good events up.

**How it showed.** Half-built events filled one smaller node of five, and the readouts ignored the busy signal. After 50 s with `--full-after 5s`, 59% of puts still got `FULL`. It clears once the readouts pause.

**Cause,** as read in the code. `FilterSupply` counts the events of groups that aren't on the full node, whose deletes free nothing there.

**What is left.** Count only the groups of the full node. That has not been tried yet.

**Tests.** `LastResortScenarioTest.althoughGroupsOfOtherNodesFlow` is expected to fail.
