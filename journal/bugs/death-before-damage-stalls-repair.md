# A node that dies before a fragment is found unreadable stalls its group's repair

Status: fixed

**Found by** a tester of the fixes, a model. 0.8.0 has it too.

**How it showed.** One holder was dead, and the two other copies of one fragment read wrong. 100 s later the group still had two voters beside two free nodes, and the status named no damage.
A second death stopped the group and the trigger.

**Cause.** A silent voter counted as lacking a payload only if the log had marked it lost, and the mark needed that voter's word.

**Fix.** The log marks what no voter that answers can give. Once the mark is applied, the silent voter is replaced, and stays as a learner with its replica, whatever it last said.
The mark comes first so that every later owner keeps that learner. When it returns, the others fetch from it, and it leaves.

The mark no longer says that every voter lacked the payload, so two rules that relied on that changed. An untrusted disk is emptied beside a lost payload only if it told this owner that it lacks the same.
And an owner keeps learners while any answering voter keeps a damaged copy, since a replica that had not yet read its own copy keeps no mark. That second rule comes from reading, and has no test of its own.

**Cost.** Beside an unreadable fragment, a dead member stays a learner even if it never had a copy, and an untrusted disk may wait where it used to be emptied. Both last until a copy reads right, the event is gone,
or the node is declared lost. Nothing on the put or claim path. The disk's wait [was a bug](unreadable-fragment-keeps-a-disk-out.md), and the second rule [was not enough](restart-drops-the-last-copy.md).

**Tests.** `LostPayloadScenarioTest`: `aVoterThatDiedBeforeTheDamageWasFoundIsReplacedAndKeepsItsCopy` and `aVoterWhoseLastWordWasThatItHasAllIsReplacedAndKeepsItsCopy` failed before.
`anUntrustedDiskWithTheLastCopyIsEmptiedOnlyOnceItsEventIsDeleted` fails with the new mark and the old rule for disks.
