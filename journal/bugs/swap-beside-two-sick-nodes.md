# A group in a swap stays stopped beside two half-dead voters and a rebooted one

Status: fixed

**Found by** the simulator: seed 8004285, one of 6,000 on `3c977f93`. The fault was in the simulator's operator, and no node's code has changed.

**How it showed.** A young group of five replicas was swapping a member, and so had six voters. One lost power before it had the group's state, and two others then fell half dead.
The operator declared one of those lost. The group had no owner two minutes later, so its run did not close.

**Why the group waits.** The other half-dead voter has one entry more than the rest, and can't send it. The rebooted voter may have acknowledged that entry, so it votes for no shorter log
([invariant 3](../../server/rollback.md#invariants)). That leaves too few votes. It reports whom it awaits, and the status says to mend that node, or to stop it and declare it lost. The swap is incidental: three voters do the same.

**Cause.** The simulator's operator helps only a node whose reboot excuses its wait, and the excuse ends once all the node's replicas have served for 3 s.
A blank voter counted as serving as soon as its witnesses had answered, though their words still bound it. So the operator ignored the status.

**Fix.** A blank voter doesn't count as serving. With only that change, the seed's operator declares the second node lost at 52 s, and the trial passes at 56 s.

**Rejected.** Ending the wait unaided. If the rebooted disk was rolled back, the half-dead node may have the last copy of a saved entry.

**Test.** `YoungGroupScenarioTest.aTrialsOperatorHelpsSuchAVoterThatAHalfDeadWitnessBinds`. It replaces a test that ran the seed, which any change of timing could turn.
