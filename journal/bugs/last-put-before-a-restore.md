# After a machine was restored with its memory, the last puts that a crashed node saved could vanish unreported

Status: fixed

**Found by** a fixer, a model, while [replacing the comparison of logs](two-histories-go-unnoticed.md).

**How it showed.** A and C save a put, and C crashes within 200 ms, before its disk records the commit. A is put back to a snapshot with its memory, and goes on with B.
If C had committed anything else since the snapshot, it reported two histories, and kept that put too. If not, it dropped the put and followed.

**Cause.** To C this is an entry that an owner sent and then lost in a crash, before anyone was told of it. Every failover can leave those, and they must be dropped without an operator.

**Fix.** C still drops the entry from its log, but [keeps its bytes](../decisions/dropped-puts.md) until the group shows the same fragment. The status warns if the group seems to lack it, and `dump` writes it out. Puts pay nothing.

**What is left.** The put is kept without a warning if its event has finished and left its retry window, and the run has had no incomplete event in that group. What doesn't fit an 80th of the file is only counted.
Puts that C knew to be committed were [a bug of their own](fork-outlasts-its-evidence.md).

**Tests.** `TwoHistoriesScenarioTest.theHolderNeverLearntOfItsLastCommit`, `DroppedPutsScenarioTest` and `DroppedPutsIT`. The simulator's `DroppedPutRule` catches two planted bugs.
