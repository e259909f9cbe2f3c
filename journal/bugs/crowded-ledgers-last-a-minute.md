# In a nearly full node, ledgers lasted only a minute, however little room they took

Status: fixed

**Found by** the author of the rule that keeps ledgers, a model.

**How it showed.** In a node that was 75% full, an archiver that was a minute away wrote manifests that weren't `complete`.

**Cause.** Ledgers counted as crowding a node as soon as they outweighed their own group's events, which they do in any drained group. Then all of them went at once, beyond the 256 KiB that a group always keeps.

**Fix.** Ledgers go early only while they take a quarter of a node that is 75% full, and then only the oldest quarter of them every 10 s. That case is [a limit](ledgers-that-fill-a-node-go-early.md).

**Cost.** Ledgers may keep that quarter for two hours. Packets between nodes have one more byte.

**Tests.** `BlockTalliesTest.ledgersOutlastAnHourInANodeThatIsFullOfOtherThings` and `noMoreOfThemGoThanTheNodeNeeds`.
