# A group doesn't replace a lost voter while the only disk with one of its fragments hangs

Status: open

Harm: stall

Meanwhile: Mend the hung disk. If its data is gone, stop its node and declare it lost.

**Found by** a model that audited the journal, as the cost of [an earlier fix](hung-holder-taken-for-damage.md). A fixer, also a model, showed it in the simulator.

**How it shows.** Of three voters, one has lost its disk, and another's reads hang. The third lacks a fragment that the hung one has. The lost voter is not replaced, so the group's other events stay a copy short. Nothing is lost.

**Cause.** A learner becomes a voter only once a majority of the new voters holds every payload, or the log says that it is lost. Neither can happen.

**What was tried,** on paper. Marking the payload as lost was the earlier bug, since the mark makes its holder deny it. The lost voter holds nothing, so the swap itself is safe. But every check of a change asks whether a member is complete, and would need a third answer, which later owners must learn too.

That answer was then built, as a third mark for payloads whose holders have all been silent or gone for 10 s. It let members change and called nothing damaged, and the test below passed. A tester, a model, broke it on real nodes, and it was undone:

- A holder that applies any mark counts its copies as damaged until it has read them again, or a replica that has [forgotten its damage](restart-drops-the-last-copy.md) would drop the last holder. One that returned with a slow disk so said that it lacked them, and intact fragments got `DAMAGED`.
- The voters no longer counted as copies, so the status advised a salvage of groups that were serving.

A new attempt must tell a copy that has failed a read from one that has yet to be read again.

**Test.** `LostPayloadScenarioTest.aVoterThatIsGoneIsReplacedWhileTheOnlyHolderHangs` is expected to fail.
