# One dead sector that is slow to fail stops every group of its node

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** With one replica, the scrub met a block that took 1 s to fail. All puts got `NO_MAJORITY` for 22 s. At a real disk's 7 s it would be three minutes for each block.
The same holds for three replicas that each have such a block.

**Cause.** [Any read that took 3 s](stalled-reads-keep-groups.md) counted as a dead disk, so the owner stepped down and would not stand, though nobody could take over. And `FileDisk` tried the block 26 times within that read.

**Fix.** A read that has waited 250 ms makes `Reader` read the file's first block too. The disk is dead only while it answers no read at all (`silentMs`). One stalled read makes an owner step down,
or keep from standing, only if another voter is alive and not slow. With one replica it doesn't make the node sick either, which would drop its warnings from the busy signal.
A running node also ends its tries of a block once they have taken a second, so a slow one is tried four times. A start still makes all tries, as it has no later chance.

**What was rejected.** Not timing the scrub's reads: a claim can meet the block first. Fewer tries alone: one try of 7 s is already too long. Never stepping down as the only voter: a disk that is wholly dead must still raise `STOPPED`.

**Cost.** One more reading thread, and up to four small reads a second beside a stalled one. A block that fails slowly and only for a while is called damaged sooner, until it is read again.

**Limits.** A claim, a read or a pass of compaction that needs the block waits for it to fail. The scenario's first disks, of 2.5 MiB, filled meanwhile, and were made larger. Sixteen such reads at once [held up all others](dead-sectors-hold-up-all-reads.md). With more replicas, a node whose read takes 5 s still counts as down meanwhile.

**Tests.** `StalledReadScenarioTest.aSectorThatIsSlowToFailStopsNoPutIfNoOtherOwnerWouldDoBetter`, `FileDiskTest.aBlockThatIsSlowToFailIsTriedOnlyOnceOnEachPath`.
