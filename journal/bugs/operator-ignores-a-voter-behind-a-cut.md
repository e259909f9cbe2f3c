# The simulator's operator ignores a voter that was rebooted behind a cut

Status: fixed

**Found by** the simulator, with seed 10025654 on `6b5710cd`: "under load, groups never get all their members". The fault was in the simulator, and no node's code has changed.

**How it showed.** A node that had just joined lost power as its first group was founded, and came back behind a cut. Another voter's disk was then emptied. The rebooted node awaited that voter, as it must, and the status named it. Nobody declared it lost.

**Cause.** The operator helps only a node whose reboot excuses its wait, and the excuse ends once all its replicas have served for 3 s. This node held none, and heard of its group only later.

**Fix.** The excuse lasts while the newest map has the node as a voter of a group that it doesn't hold. With that change the seed passes.

**Wrong guesses.** That it was [the swap that never ends](retargeted-swap-never-ends.md), or [the operator's last blind spot](swap-beside-two-sick-nodes.md). The seed fails with either fix.

**Test.** `YoungGroupScenarioTest.aTrialsOperatorHelpsSuchAVoterThatComesBackBehindACut`.
