# Old nodes swallowed puts after a forming anew with other credentials

Status: fixed

**Found by** the routing tester, a model. It was a gap in the fix of [34](34-old-nodes-capture-clients.md), and 0.7.0 has it too.

**How it showed.** The three seeds of five nodes were emptied and formed anew with fresh credentials. A running gateway got `SAVED` for 130 of 400 puts from the two old nodes.

**Cause.** A seed that refuses the handshake never says which cluster it is in, and a denial was final only if no other node answered.

**Fix.** If most seeds deny the client in a round of `SeedCheck`, the round goes on to all nodes of the map. If most of those deny it too, every call gets `DENIED` for 1 s, and the next call asks again.
So a client recovers by itself if the nodes get their former credentials back.

**What it couldn't do.** Old nodes that were the majority still took puts, so [another rule](old-majority-beside-other-credentials.md) has replaced this one.

**Cost.** A client that most seeds deny pings every node in each round. One that most seeds and most nodes deny no longer reaches the others.

**Tests.** `SeedCheckTest`: `noCallIsAnsweredByTheOldNodesIfTheNewOnesHaveOtherCredentials`, `putsAreDeniedOnlyWhileMostSeedsAndNodesHaveOtherCredentials`, `seedsWithOtherCredentialsThatAreAMinorityOfTheNodesAreOnlyDown`.
