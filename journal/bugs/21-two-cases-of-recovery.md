# 21. Two cases of the disk's recovery each cost a copy

Status: fixed

**Found by** an audit of the known limits, in [the record of recovery](../decisions/durable-position.md#two-copies-cant-be-enough).

**How it shows.** Each costs one copy. Neither has been seen outside a test.

1. If both the newest superblock and the last batch rot, the disk passes for one round older. Only its peers can notice.
2. A node of 0.5.0 stops on a failed fsync without direct I/O, and is upgraded with no reboot. Once the page cache is lost, its disk shows damage.

**Cause.** In the first, one superblock was the only record of the last round. In the second, a start writes unrecorded batches again only if all three superblocks are intact, and such a file has two.

**Fix.**

1. A round writes its position into two superblocks, under the one sync that it had. We had thought that this takes a third sync. But the third copy covers every earlier round, so both may tear.
2. Two intact copies of format 3 prove as much as three of a later one. An upgraded node acknowledges nothing until it has overwritten both.

**What was rejected.** Calling a bad superblock beside a bad tail damage: the end of every log looks like a bad tail, so any one rotten superblock would cost a node its identity. Marking the log's end costs the same write, and
overwrites a synced block in every round.

**Cost.** One more write of 4 KiB in each round: [0.1 ms and 40 µs of CPU](../decisions/durable-position.md#the-position-in-two-copies). If a power cut tears both copies and the third rots, the node doesn't start, and says so.

**Rot in all three places** is [a limit](rot-can-pass-for-a-rollback.md).

**Tests.** `RecoveryTest.rotInBothTheNewestSuperblockAndTheLastBatchIsNoticed` and `aFormat3FileSurvivesAFailedSyncAndThenAnUpgradeAndAPowerCut`, `DamagedTailScenarioTest` and `EveryCrashTest`.
