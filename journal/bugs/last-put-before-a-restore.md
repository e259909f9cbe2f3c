# After a machine is restored with its memory, the last puts that a crashed node saved can vanish unreported

Status: open

Harm: loss

Meanwhile: Never resume a node's machine from a snapshot of its memory. Boot it from the snapshot's disk instead.

**Found by** a fixer, a model, while [replacing the comparison of logs](two-histories-go-unnoticed.md).

**How it shows.** A and C save a put, and C crashes within 200 ms, before its disk records the commit. A is put back to a snapshot with its memory, and goes on with B.
If C had committed anything else since the snapshot, it reports two histories, and keeps that put too. If not, it drops the put and follows.

**Cause.** To C this is an entry that an owner sent and then lost in a crash, before anyone was told of it. Every failover can leave those, and they must be dropped without an operator.

**What was tried,** on paper. An owner could answer `SAVED` only once a majority has synced the commit as well. That doubles the syncs that every put waits for, and the group would still serve without the put until C returned.

By reasoning, a fork also passes where the group's record of C has run out. No test shows these:

- C crashed in the 25 ms between its return and its roll call.
- A resumed as the owner, and the first history is under a second long. The digests of that second are then lost, since the next owner restarted from a checkpoint made in it, or four more nodes left the group.
- The group has had 64 other nodes since C left.

**Test.** `TwoHistoriesScenarioTest.theHolderNeverLearntOfItsLastCommit` is expected to fail.
