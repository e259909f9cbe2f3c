# 34. Nodes that missed a forming anew capture clients and empty nodes

Status: fixed

**Found by** the field tester, a model.

**How it showed.** Two of five machines were off while the cluster was formed anew, and came back with their old folders. One new gateway in three followed them,
and answered `SAVED` for 27 puts of 100 that the new cluster never saw. Empty nodes joined the dead cluster too.

**Cause.** The first map from any seed was final, for clients and for nodes. A running client noticed a new cluster only if no node of its own answered, and the
old nodes did.

**Fix.**
- `SeedVote` is the one rule: follow the cluster that leads among the seeds, once the seeds that are still awaited can't undo its lead. A seed in no cluster has no
  vote, and a tie chooses nothing. A client waits 1 s for silent seeds, and a node 2 s. An empty node now says that it is empty, so forming waits for no timer.
- A running client is refused for good once most of its seeds are in another cluster, whoever else answers.
- `SeedCheck` lets a call out only if the seeds were asked within the last 3 s (20 ms for each node, if that is more), and since the links to most of them last ended. That covers puts, reads without a token, claims, the busy signal
  and fetches of the map. A client that keeps calling asks ahead. After a pause the first call waits until the seeds that are still silent can't make a majority, or for 1 s. A link that is reset or mute is dialled again.

**What failed.** Waiting the whole second for one frozen seed failed `aFrozenSeedDelaysAFreshClientLittle`. One seed can at most bring about a tie, so one that hasn't even
answered the dial is waited for only 80 ms. Making the old nodes stop serving was rejected: one seed that is reused for a test stand would then stop a healthy cluster.
The node's scenario first failed for the wrong reason, as the simulator remembers a node's newest map across a restored disk.

**What a tester of the fix found,** a model. At first only the loss of *all* links asked for the seeds, so an idle gateway put 65 fragments into two nodes that had hung throughout. And an empty node kept the
vote of a seed that had been stopped, so a tie never ended. Both are mended.

Then seeds whose links ended without a word, as in a power cut, went unnoticed, and claims never waited for the seeds. The rule had gone by lost links, and now goes by time.

**A client that reaches only old nodes** had [a later fix](new-client-reads-a-former-cluster.md), which has [a limit](former-cluster-that-is-mostly-up.md).

For a new cluster with other credentials, see [its own file](formed-anew-with-other-credentials.md).

**Cost.** A new client asks all its seeds for the map, not one. A client whose seeds are mostly reused for another cluster now ends in `WRONG_CLUSTER`, as the manual always said.
A client that calls [pings up to half its seeds](../decisions/seed-pings.md) every 1.5 s, and a worker keeps its links to the seeds. The first call after a pause takes one more round trip. It waits 1 s if most seeds are silent, and 250 ms if the only one is, or [if they stay silent](silent-seeds-eat-leases.md).

**Tests.** `OneBadNodeTest`, `SeedCheckTest`, `FormedAnewScenarioTest`.
