# An untrusted disk is emptied though it has the only copy

Status: fixed

**Found by** a model that audited the journal. A fixer, also a model, showed both cases in the simulator.

**How it showed.** Every member had failed to read a fragment. One disk's error passed, the disk became untrusted, and it was emptied with the last intact copy.
And a witness whose disk was damaged before it had compared logs was emptied with the events that a rolled-back peer had forgotten.

**Cause.** The leave to rejoin rested on what owners had once heard. A group that had replaced the node was not even asked.

**Fix.** The controller also asks each group that the disk holds. Its owner lists the fragments that it has lost, and where its log went on without a witness (`GroupLosses`).
The node reads its disk as a dump would, and keeps it if it finds any of that.

**Cost.** A group that has lost over 1,024 fragments keeps every untrusted disk of its own until some of their events are gone. A disk whose [manifest is unreadable](damaged-manifest-hides-a-disk.md) was another bug.

**Tests.** `LostPayloadScenarioTest.aDiskThatWasKnownToLackItIsKeptIfItsCopyNowReadsRight` and `RestartScenarioTest.aWitnessThatIsDamagedBeforeItHasComparedKeepsItsHistory`.
