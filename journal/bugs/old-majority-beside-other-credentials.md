# Old nodes that outnumber a new cluster with other credentials take puts

Status: open

**Found** by a model, while fixing [the case in which they are a minority](formed-anew-with-other-credentials.md). It was shown only with fake nodes.

**How it shows.** The three seeds of seven nodes are formed anew with fresh credentials, and the other four run on. A client that was running gets `SAVED` from those four.

**Cause.** The client sees three nodes that refuse its handshake, and four that serve it. It sees exactly the same if three nodes have come back with outdated credentials,
and those must only count as down (bug 58).

**What would fix it.** A node would have to name its cluster to a client that it doesn't trust, and the client believe a node that it can't verify. Anyone at the seeds' addresses could then stop a client. It was not tried.

**Test,** expected to fail: `SeedCheckTest.noPutIsSavedByOldNodesThatOutnumberANewClusterWithOtherCredentials`.
