# Stalled readers keep a worker from taking its claims over after a gateway's restart

Status: open

Harm: stall

Meanwhile: Give clients that read large events slowly a gateway of their own.

**Found by** the sources' tester, a model. 0.17.0 does not have it.

**How it showed.** A source came back 3 s after its gateway was killed. 40 other clients had asked for an event of 20 MB, and didn't read. The source's `EV.HOLDS` got `FULL`, its claims lapsed, and its verdicts ended as `UNKNOWN`.

**Cause.** The fix for [made-up holds](made-up-holds-hang-a-gateway.md) bounds adopted claims twice: by their own share, and like new claims, at 8 MiB past the limit. Replies' pages may go 16 MiB past it.

**What is left.** All of it. Only their own share should bound them, in `MemoryBudget.tryTakeForAdopted`. Then `isExhausted` must leave them out, or made-up holds on a full gateway would close others' connections.

**Test.** `MadeUpClaimsTest.othersRepliesDoNotRefuseThem`, marked as expected to fail.
