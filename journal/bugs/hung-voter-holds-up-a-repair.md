# A group didn't replace a lost voter while the only disk with one of its fragments hung

Status: fixed

**Found by** a model that audited the journal, as the cost of [an earlier fix](hung-holder-taken-for-damage.md). A fixer, also a model, showed it in the simulator.

**How it showed.** Of three voters, one has lost its disk, and another's reads hang. The third lacks a fragment that the hung one has. The lost voter was not replaced, so the group stopped if the hung node died. Nothing was lost.

**Cause.** A learner becomes a voter only once a majority of the new voters holds every payload, or the log says that it is lost. The log's marks also call a payload damaged, which this one is not, so it got none.

**Fix.** There is a third mark, for payloads whose holders have all been silent or gone for 10 s. Like the others, it lets members change, and has every later owner keep the silent node as a learner.
But reads get `NO_MAJORITY`, the status names no event to delete, and the group stays short of a copy. The payload counts as lost only once every member says that it lacks it.

**What was rejected.** Allowing just the swap: the newcomer would then count as a witness of damage, and the hung voter could never be replaced. Leaving the holder's copy alone when it applies the mark: a replica that has [forgotten its damage](restart-drops-the-last-copy.md) would drop the learner.

**Cost.** The holder reads and rewrites each marked copy before it serves it. Disk format 13.

**Tests.** `LostPayloadScenarioTest.aVoterThatIsGoneIsReplacedWhileTheOnlyHolderHangs`, `laterOwnersWaitForTheHungHolderToo` and `theGroupOutlivesItsHungHolderAndNamesTheEventOnceThatIsEmptied`.
