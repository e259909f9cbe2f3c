# A restart just after a repair drops the last good copy of a fragment

Status: fixed

**Found by** the operator's tester, a model, from reading. A fixer showed it in the simulator. It came with [the repair beside a dead voter](death-before-damage-stalls-repair.md), and is in no release.

**How it showed.** One holder was dead, and the two other copies of a fragment read wrong. The dead node became a learner. Seconds later the two restarted, while the new voter was down.
The owner dropped the learner, which deleted the only good copy when it returned.

**Cause.** Only a checkpoint records damage. After the restart both replicas took their copies for intact, and the log's mark, when replayed, applied only to lacking payloads.

**Fix.** A replica that applies the mark to a copy that it holds, or gets a state with the mark, counts that copy as damaged. `Rereader` takes it back if it reads right.

**Wrong guess.** That any restart within 5 s would show it. A learner that has fetched anything is promoted only after its own checkpoint, and by then the voters had made theirs. So the test's group has just that fragment.

**Cost.** A node that returns with a good copy reads and rewrites it before it serves it. Nothing on the put or claim path.

**Test.** `LostPayloadScenarioTest.votersThatRestartBeforeTheySaveTheDamageKeepTheLearnerWithTheLastCopy`.
On real processes the restarted nodes forgot the damage before the fix, and remembered it afterwards. The loss itself did not show there, in 15 tries.
