# 68. A claim that is caught in a stopped group blinds its client to that node

Status: fixed

**Found by** a tester of leads, a model.

**How it showed.** Two of five nodes crashed under an archiver. It never again claimed the kept events of healthy groups on some live nodes.

**Cause.** A deposed owner answers a claim only when its entry is applied or cut off, so never without a majority. The client gave the request up after a second, but went on counting it as in flight,
and sets no watch at a node while one is.

**Fix.** A request stops counting when it is given up. A late reply is still taken. Worker loops and gateways share this code.

**Tests.** `ClaimTest.aClaimThatIsNeverAnsweredDoesNotHideItsNodesOtherEvents`.
