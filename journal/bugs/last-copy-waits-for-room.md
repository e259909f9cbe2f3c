# After a holder's death, a payload keeps one copy for up to 45 s

Status: fixed

**Found by** reading what [sparing unfit nodes](../decisions/sparing-unfit-nodes.md) had changed in the promises. No release has it.

**How it showed.** One of a payload's two holders lost power. If the spare or the other holder was busy, starved or merely distant, the spare fetched nothing.
That lasted until a repair began, or for 45 s if there was no node to repair onto. A second failure in that time would have lost saved data. Up to 0.10.0, a silent holder made the fetch urgent.

**Cause.** A silent voter only made copies due, and a due copy waits for fit nodes with room to spare.

**Fix.** A due copy is urgent once so many voters are down that one copy may be left: one of three, or two of five. A node is down after a second of silence, so an election comes first.
Fit nodes then copy whatever their load. An unfit node gives only its room to spare, as in any repair.

**That only narrowed it.** If either end was unfit *and* had no room, the copy still waited for up to 45 s. A possible last copy now waits for neither. That gives a starved node more work beside a dead one, which we have not measured.
The test is `aStarvedSpareCopiesTheLastCopyToo`.

**Cost of the first fix.** `FlowModel`, seeds 1 to 4: put p99 and longest put in ms. For this, `THIEVES` also lost a node for good in its first burst. It was not measured on real machines.

| Case | Before | After |
|---|---|---|
| `KILL` | 499, 482, 553, 442; 1,029, 757, 846, 618 | 490, 482, 554, 441; 1,029, 757, 848, 620 |
| `THIEVES` | 554, 579, 669, 1,622; 1,046, 2,777, 2,479, 4,802 | 554, 586, 669, 1,622; 1,046, 1,835, 2,479, 4,802 |

**Test.** `BusyNodeCopiesScenarioTest.theLastCopyIsCopiedWithinSecondsOfAHoldersDeath`, and `UnfitCopiesScenarioTest.aDeadFollowerBringsItOldPayloadsAndNewOnes`.
