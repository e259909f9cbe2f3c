# Before `finalize`, a faulty client's word of a salvage stops a cluster that has a silent node

Status: limit

This is what remains of [a bug](one-ping-stops-the-cluster.md) that the guards' tester, a model, found.

At level 14 any node may run 0.17.0, whose heirs seal no lineage. So a node takes an unsealed word for possible, and serves again once every other node has answered that there was no salvage. That takes a round trip. If one is silent, the wait lasts until it answers, or until the waiting nodes restart.

**Why no fix exists.** A silent node may be an heir of 0.17.0, and the client may be one of 0.17.0 that has its map. Such a client sends the very bytes that a faulty one does. To go on would save puts that the cluster never gets.

In the same span, an heir of 0.17.0 ranks below an earlier heir of 0.18.0 that it never met, as sealed ids are greater than any time in milliseconds.

`evbuf cluster finalize` ends both. `SalvageWordTest.beforeLevel15ItStandsUntilAllHaveAnswered` shows the rule.
