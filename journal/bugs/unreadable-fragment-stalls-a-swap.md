# A fragment that is found unreadable during a swap stalls its group's repair

Status: fixed

**Found by** a fixer, a model, from reading. Another showed it in the simulator. It came with [the fix of drains](drain-leaves-unreadable-copies.md), and is in no release.

**How it showed.** A voter died as a swap began, and the joiner was elected. Then no copy of one fragment could be read. Two minutes later the dead voter still had its vote, beside two free nodes,
so any further failure would have stopped the group. No copy was lost.

**Cause.** The leaver had a damaged copy, so the swap was to be taken back. But an owner can't remove itself, and this one had no reason to hand over. A swap holds up every other change.
A swap that the controller took back stuck too, on the joiner's damaged copy.

**Fix.** Damage no longer takes a swap back. Once the log has marked the payload lost, whichever of the two is to go gives up its vote, and stays as a learner, as [in a doubled zone](unreadable-fragment-doubles-a-zone.md).

**Rejected.** Handing over, and then undoing: the joiner has a damaged copy as well, so the next owner couldn't remove it either.

**Cost.** None on the put or claim path.

**Tests.** `PassingReadErrorScenarioTest`: `aSwapWhoseJoinerOwnsTheGroupHoldsUpNoRepair` and `aSwapThatIsTakenBackEndsAndKeepsTheJoinersCopy`. In both, the error then passes on the learner alone. Not shown on real processes.
