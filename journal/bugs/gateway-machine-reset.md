# A short reset of the gateway's machine costs a worker all its claims

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** The gateway's machine was away for 5 s, and closed no connection. All claims, with leases of 30 s, ended in `STALE_TOKEN`.

**Cause.** The telling connection came back, and heard that the loop was gone. But only the receiving thread opens a loop, and it waited 31 s on its silent connection.

**Fix.** On that answer the telling thread shuts the other connection down, in C++ and Python.

A machine that drops packets for long was [another bug](gateway-machine-drops-packets.md).

**Cost.** None.

**Test.** `claimsOutliveAResetOfTheGatewaysMachine` in `WorkerScenariosTest`.
