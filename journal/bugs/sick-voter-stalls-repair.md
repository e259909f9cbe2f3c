# Beside an unreadable fragment, a voter whose reads hang is never replaced

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** One fragment was rotten on two holders, and the reads of the third hung. After 90 s it still had its vote in that group, beside two free nodes, and the status named no damage.
In the simulator, the drain of a voter that can't send data stalled likewise.

**Cause.** Such a voter answers heartbeats and says that it lacks nothing. So the payload was never marked, and the learner waited for it.

**Fix.** A voter that is no sound source of a fetch (`PeerTable.givesNoPayloads`) counts as silent. It is replaced [like a dead one](death-before-damage-stalls-repair.md), and stays as a learner.

**Cost.** None on the put or claim path.

**Tests.** `LostPayloadScenarioTest`: `aVoterWhoseReadsHangIsReplacedAndKeepsItsCopy`, and `aSickVoterHoldsUpNoRepairAndKeepsItsCopy`, of whose eight cases two failed. The tester's case passes on real processes.
