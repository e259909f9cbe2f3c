# Several `cluster init` at once form several clusters if they name different nodes

Status: fixed

**Found by** a developer, a model, on a lead of the operator's tester.

**How it showed.** Five nodes had the same three seeds. Three commands at once each named one seed and the two other nodes. They made three clusters, none of them ever ready, and only emptying the folders helped.

**Cause.** The founder was the lowest seed among the nodes that the command named. The manual told the operator to name all seeds.

**Fix.** The command also asks the seeds that it doesn't name, and their seeds, and takes the lowest that answers.

**Where it ended.** Commands that reached different seeds [still chose different founders](inits-across-a-cut.md).

**Cost.** A seed that is down and not named delays the first `cluster init` by one `--timeout`.

**Tests.** `NodeCommandsTest.initsThatNameDifferentNodesChooseOneFounder`.
