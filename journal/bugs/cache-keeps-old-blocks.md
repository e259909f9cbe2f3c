# A node's read cache erases saved events from a peer

Status: fixed

**Found by** the storage tester, a model.

**How it showed.** With only pauses and kills, a follower that had caught up lacked saved events. They read as absent, and second values for them got `SAVED`.

**Cause.** Three mistakes met. The compactor read entries that had long been applied, in a segment that was set aside for the log again. The cache kept those old blocks under the segment's new generation, and no write removed them.
The owner later sent them as its entries, [since their checksums were good](old-record-passes-for-an-entry.md).

**Fix.** A block's key now includes how much of it had been written when its read began. So each write changes the key, which also covers reads that are under way, and the unwanted blocks between two wanted ones.
That replaces a special key for resumed segments. The compactor also skips applied entries.

**Rejected.** Evicting at each write costs a look-up for every block on the put path, and misses a read that ends after the write. Mending only the compactor leaves the trap for the next reader.

**Cost.** None that we know of.

**Test.** `ReaderTest.aReadFromBeforeAWriteAnswersNoReadAfterIt`.
