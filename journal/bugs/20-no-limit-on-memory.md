# 20. No one limit holds a node's memory

Status: fixed

**Found by** an audit of the known limits, by adding up the bounds.

**How it showed.** Only in its test. Buffers could reach 724M and 10M for each peer, where the sizing rule allows about 512M. A node of 2G stayed under 890M in all for 110 minutes.

**Cause.** Each use of buffers has its own bound, and nothing holds their sum.

**What was tried.** Peers' unfinished frames were charged to the clients' budget. In the test that gave 556M in place of 604M, and 624M with 72 peers, so it was dropped.
That budget is kept by cutting a client off. Peers alone can exceed it, and it would let slow peers cost readouts their links.

**Fix.** [One budget](../decisions/memory-budget.md), with a reserve for each use. Peers' large frames wait for it too.

**Tests.** In `BufferMemoryTest`, a running node of 1G with a full cache took about 610M of buffers, once a thousand readouts and 24 peers were each slow in mid-frame. It now takes 468M.
`MemoryBudgetTest`, `BoundsTest`, and `OverloadScenarioTest.whileLinksHoldAllMemoryButTheReserves`.
