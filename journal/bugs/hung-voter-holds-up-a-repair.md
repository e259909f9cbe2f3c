# A group doesn't replace a lost voter while the only disk with one of its fragments hangs

Status: open

Harm: stall

Meanwhile: Mend the hung disk. If its data is gone, stop its node and declare it lost.

**Found by** a model that audited the journal, as the cost of [an earlier fix](hung-holder-taken-for-damage.md). A fixer, also a model, showed it in the simulator.

**How it shows.** Of three voters, one has lost its disk, and another's reads hang. The third lacks a fragment that the hung one has. The lost voter is not replaced, so the group's other events stay a copy short. Nothing is lost.

**Cause.** A learner becomes a voter only once a majority of the new voters holds every payload, or the log says that it is lost. Neither can happen.

**What was tried,** on paper. Marking the payload as lost was the earlier bug, since the mark makes its holder deny it. The lost voter holds nothing, so the swap itself is safe. But every check of a change asks whether a member is complete, and would need a third answer, which later owners must learn too.

**Test.** `LostPayloadScenarioTest.aVoterThatIsGoneIsReplacedWhileTheOnlyHolderHangs` is expected to fail.
