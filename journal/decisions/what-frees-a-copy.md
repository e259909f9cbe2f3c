# What frees a copy on a node's own disk

A copy may go only on a present statement that its bytes are elsewhere, or on an order that names them. A model read the three places in the store against that rule.

| Place | Its proof | Finding |
|---|---|---|
| Cutting off the log's tail at a start | No superblock or later header says that it was synced | Sound. But a damaged disk [claimed that tail's promises](../bugs/torn-batch-shuts-a-disk-out.md) |
| Truncating a Raft log, or replacing it by a state | The leader has all that is committed | [False after a machine's snapshot](../bugs/snapshot-overwrites-the-intact-holder.md), and never checked within an era |
| Trimming applied entries | None is needed, as the index retains their payloads | Sound. But their old places [were read without a check](../bugs/old-record-passes-for-an-entry.md) |
| Reusing a segment | It had no live byte at a checkpoint that all superblocks name, and no read is under way | Sound. But [the cache outlived it](../bugs/cache-keeps-old-blocks.md) |
| Moving a payload, or replacing a damaged copy | The new bytes match the index's hash, and the old stay until a checkpoint names the new | Sound |
| Moving an unapplied entry | Any intact record | [Unsound](../bugs/old-record-passes-for-an-entry.md) |
| Emptying a disk with a damaged copy | The log's mark, of any age | [Unsound](../bugs/untrusted-disk-is-emptied-unread.md) |

A moved copy is not read back before the old one goes. A write that the disk loses there is one damaged copy, which the scrub finds, just as if the first write had been lost.
