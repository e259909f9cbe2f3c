# Old nodes that outnumber a new cluster with other credentials take puts

Status: fixed

**Found** by a model, while fixing [the case in which they are a minority](formed-anew-with-other-credentials.md).

**How it showed.** The three seeds of seven real nodes were formed anew with fresh credentials, and the other four ran on. A running gateway got `SAVED` from those four for 252 puts of 400.

**Cause.** The client saw three nodes that refused its handshake, and four that served it. It saw exactly the same if three nodes had come back with outdated credentials,
and those must only count as down (bug 58).

**Fix.** A refusal names the node's cluster (`Denials`). `SeedCheck` counts a seed as having left unless it names the client's cluster, or says that it is in none. While most have left, every call gets `DENIED`.
The name is not proved, so it holds for 1 s, and the seeds are then asked again. The round through all nodes of the map is gone.
A new client that took its map from one old seed used to put for 3 s before it asked. It now asks first if any seed denies it.

**A second case,** from a tester of that fix, a model: once one of the new seeds was stopped, old nodes took puts again, since a refused dial made the client forget the seed's denial.
Its last word now holds until it says another. A client that has never heard that seed still counts it as down.

**What doesn't do.** Stopping whenever most seeds refuse: one node with outdated credentials would stop every client that has it as its only seed. The old nodes can tell no more than the client, and the operator's `init` can't reach them.

**Cost.** Anyone who can dial a node learns its cluster's id. Whoever holds the addresses of most of a client's seeds can stop it. So do seeds of 0.8.0 or earlier, which name no cluster.

**Tests.** `SeedCheckTest`: `noPutIsSavedByOldNodesThatOutnumberANewClusterWithOtherCredentials`, `norWhileASeedOfTheNewClusterIsDown`, `norAreANewClientsFirstPutsIfOneSeedIsOld`, `seedsThatLeftInDifferentWaysAreCountedTogether`,
`seedsOfAVersionThatNamesNoClusterMayHaveLeft` and, for bug 58, `anOnlySeedWithOutdatedCredentialsIsOnlyDown`. `HandshakeTest.aRefusalNamesTheNodesCluster`.
