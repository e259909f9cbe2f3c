# A second server on the same drives stops the first one's nodes

Status: fixed

**Found by** an independent tester, a model.

**How it showed.** Beside a running server, `evbuf server` was started with the same `--drive` and another `--dir`, as an operator might to try the options. It stopped all the nodes at once, and started its own. The first server then kept failing to restart them. Nothing was lost, but a whole zone was down for 4 s.

**Cause.** The lock is in `--dir`. Any node that runs on the drives is taken for the orphan of a killed server.

**Fix.** A server refuses to start if such a node's parent is a running server.

**Test.** `ServerIT.aSecondServerOnTheSameDrivesLeavesTheNodesAlone`.
