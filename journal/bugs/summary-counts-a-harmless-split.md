# A run's summary counts an uneven split as stopped, though every group serves

Status: open

Harm: misleading

Meanwhile: go by the summary's refusals, which are exact.

**Found by** a developer, a model, as what [an earlier fix](15-even-split-raises-busy.md) left.

**How it shows.** Five nodes are split three and two, and clients reach them all. The larger side counts the whole split as stopped time.

**Cause.** To that side, the others look dead. Only a client that asks both sides knows better, and it tells no node.

**Test.** `WholeOutageScenarioTest.aSplitInWhichEveryGroupServesIsNoOutage` is expected to fail.
