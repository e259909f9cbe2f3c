# Salvage undoes keeps and deletes that a full survivor knows of

Status: open

**Found by** the repair tester, a model. For voters it came with [the fix for a full heir](salvage-into-a-full-heir.md).

**How it shows.** Of five equal nodes, one was down while the buffer filled, and stays a few megabytes short. Another is down for a few seconds, in which filters keep or delete 210 events. Three disks die.
Salvage gives a group to the second node, says nothing of the first one's newer log, and exits 0. In two trials 70 and 30 of the finished events went to a filter again. No fragment was lost, but the keeps' streams and results were.
In a buffer that is half full, none came again.

**Cause.** `Losses.heirOf` passes over a node that refuses new events and lacks any payload, if another log has all its puts. It doesn't ask whether the reserves would hold what is lacking, nor what the later entries are.

**Tried.** With the newest log always as the heir, the same steps lost nothing, twice. But a node that truly has no room then uses up its reserves and is refused, and the operator isn't told which of the two choices loses no fragment.
A wrong choice loses fragments, which is worse than a second filtering. So that was left out, and the fix was not undone.

**Not done.** Ordering the newest first, and the other only after `FULL`. The list that the operator confirms would have to name both.

**Test.** `LossesTest.soDoesOneThatLacksASingleByte`, expected to fail.
