# A broken filter can send one of the last events to quarantine

Status: fixed

**Found by** `FailedClaimScenarioTest`, when a change of messages dealt its seed anew. On `48c24f9c`, before that change, it failed with 6 of 8 seeds.

**How it showed.** Two good events were left, and a filter failed on both. They went to quarantine, where they were kept, not lost.
On a real cluster of 8 nodes with a group each, that happened to 1 of 7 pairs of groups.

**Cause.** `SoleFailures` told only an owner's neighbours of a failure. A trace showed two owners that shared no group, each taking its event for the only one that fails. By default a node has 16 neighbours, so that takes 18 nodes.

**Fix.** The news goes to all nodes, along the links of the busy signal (`NewsRelay`). A node keeps and passes on only the two groups that failed last, which tell any owner when another than its own did.
On that cluster all 7 pairs were then spared, and a deadly event still went to quarantine in 11 s.

**Cost.** While filters fail, each node sends a small message on each of those links, at most seven times a second. Two deadly events that are left with a lone worker now wait for a healthy event or for the hour
however far apart they are, [as neighbours' did](19-lone-workers-deadly-event.md).

**Test.** `FailedClaimScenarioTest.workerThatBreaksWithTwoEventsLeftQuarantinesNeither`, which failed with 16 of its 20 seeds. Its twin, which asked for only one good seed among 40, is gone.
