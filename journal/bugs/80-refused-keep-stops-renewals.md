# 80. One keep that the gateway refuses for memory costs a worker all its claims

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** While paused neighbours filled the gateway's memory, a healthy worker's keep with a result of 8 KiB was refused. All its claims then ended in `STALE_TOKEN`.

**Cause.** Both libraries sent `ALIVE` only when they had nothing else to tell. The gateway refuses a large command before it reads whose it is, so it heard nothing, and renewed nothing.

**Fix.** `ALIVE` goes with every resend. Java's loop uses no gateway.

**Cost.** One small command every 0.1 s while a verdict is refused.

**Test.** `aKeepThatTheGatewayHasNoMemoryForCostsNoLease` in `WorkerScenariosTest`.
