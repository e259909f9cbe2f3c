# Silent seeds used up leases

Status: fixed

**Found by** the routing tester, a model. It came with the fix of [34](34-old-nodes-capture-clients.md), and no release had it.

**How it showed.** Two of a gateway's three seeds were drained and powered off. A delete sent 2.2 s into a lease of 3 s was held for 1 s and got `STALE_TOKEN`.
Every put after a pause took 1 s.

**Cause.** All calls waited for `SeedCheck`, and each of its rounds waited a whole second for seeds that had been silent in all rounds before.

**Fix.**
- Verdicts, renewals and reads with a token don't wait. They can only touch a claim of the cluster that gave the token.
- A seed that has been silent since it missed a round, or that the map shows as drained or lost, is dialled afresh and waited for only 250 ms. One that is shaking hands is still waited for.

**What was rejected.** Not waiting for such seeds at all. Machines that were off are the likeliest to come back formed anew, and a put would then go to the old nodes.

**Cost.** While most seeds are off, the first put or claim after a pause still takes 250 ms, where 0.7.0 took 20 ms. A returning seed that needs longer than that to answer a dial misses one round.
A verdict on a claim from before a forming anew can get `OK` from the old nodes.

**Tests.** `SeedCheckTest`: `silentSeedsDelayNoCallOnAClaim`, `seedsThatStaySilentDelayLaterPutsLittle`, `soDoSeedsThatTheMapShowsAsLost`, `seedsThatWereSilentAreStillHeardOnceFormedAnew`.
