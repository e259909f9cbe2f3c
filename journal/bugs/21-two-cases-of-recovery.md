# 21. Two cases of the disk's recovery are left

Status: open

**Found by** an audit of the known limits, in [the record of recovery](../durable-position.md#two-copies-cant-be-enough).

**How it shows.** Each costs one copy. Neither has been seen outside a test.

1. If both the newest superblock and the last batch rot, the disk passes for one round older. Only its peers can notice.
2. A node of 0.5.0 stops on a failed fsync without direct I/O, and is upgraded with no reboot. Once the page cache is lost, its disk shows damage.

**Cause.** In the first, the disk is just as a power cut in that round could leave it. In the second, the file has two superblocks, so a start can't be sure that its last batch
was never acknowledged, and doesn't dare write it again.

**What is left.** The first needs each round's position in two superblocks, which is a third sync for every put. A reboot before the upgrade avoids the second. No fix was tried.

**Tests.** `RecoveryTest.rotInBothTheNewestSuperblockAndTheLastBatchIsNoticed` and `aFormat3FileSurvivesAFailedSyncAndThenAnUpgradeAndAPowerCut`, both marked as expected to fail.
