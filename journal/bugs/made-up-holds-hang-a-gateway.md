# A worker's made-up holds hang a gateway for all its clients

Status: fixed

**Found by** the guards' tester, a model.

**How it showed.** A worker gave its loops 327,000 `EV.HOLDS` with made-up tokens, and sat idle. A readout's batch on that gateway got no answer until the worker had gone.

**Cause.** Each hold took memory whether or not it fitted, and a batch waits for the room for its keys. Reading found two more of the kind. Each repeat of a verdict counted its result again, until `DONE`. And outcomes that no `EV.NEXT` fetched outlasted their claims, uncounted.

**Fix.** Claims that are taken over get half of the memory at most, and then `FULL`. If another loop has over twice as many as the one that asks, that loop ends with `FULL` instead, so no worker can keep the others from taking theirs over. A result counts once, until it is answered, and an outcome ends with its claim.

**What was rejected.** Dropping a silent loop's holds, since a faulty worker need not be silent. A deadline for the batch, since a put must not be refused for want of memory.

**Cost.** After a restart, a gateway of the default size takes over some 130,000 claims at once. Further workers retry until those are done.

**Test.** `MadeUpClaimsTest`.
