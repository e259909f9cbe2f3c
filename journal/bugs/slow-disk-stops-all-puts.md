# One slow disk stops all puts in a buffer that is a quarter full

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** The farm was 10 s behind and kept 3%. One node's syncs took 1.5 s, or its reads 2 s, which is under the 5 s that make it [sick](66-deaf-or-hung-node-counts.md).
A minute or two later every put got `FULL` for 10 to 40 s. The same disk did no harm if it hung altogether.

**Cause.** The node's garbage counted as room, so it didn't call itself full. But it collected that garbage more slowly than the puts made more, so its headroom fell to nothing. An owner admits only what its fullest replica can take at once.

**Fix.** An owner doesn't wait for the headroom of a follower that is slow, under 90% full, and down to its last two segments, as long as the other voters are a quorum (`OwnerState.lags`).
That follower refuses entries, as one that returns full does, and catches up from the log or by the group's state as it frees room.
A node that is full still counts, slow or not. If too many are slow, all count, and no role changes for it.

**What was rejected.** Calling it sick: the controller would replace nodes for a passing slowness, and its being full would no longer count. Faster collection only moves the limit.

**What failed.** The first scenarios passed without the fix. A spare stores only what outlives its late copy, and if kept events go in order, their segments empty themselves.

**Cost.** While the node lags, new fragments have one copy fewer, as beside a hung disk, and the status says so. If another replica then fails, the group waits for the slow one to catch up.

**Tests.** `SlowCollectionScenarioTest`.
