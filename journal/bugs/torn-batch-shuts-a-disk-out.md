# A passing read error beside a torn write shuts an intact disk out

Status: fixed

**Found by** the storage tester, a model.

**How it showed.** A power cut tore a write, and the next start met a read error. Every later start was called an older copy. Beside a dead node, all groups stayed down.

**Cause.** A node that distrusts its disk tells its peers how many promises it has made. It counted those of every intact header, also of the torn batch, which a replay cuts off.

**Fix.** It gives the superblock's count. Nothing is acknowledged before a superblock records it, and no replay ends before that.

**Cost.** In formats 1 and 2 that count is the last checkpoint's. Comparing logs still catches an older copy.

**Test.** `RecoveryTest.anUnreadableDiskClaimsNoPromiseOfATornBatch`.
