# A controller on one disk

**Problem.** A test of the client stops two of three nodes just after opening a run, and waits for the third to give up
its groups. Once, on a busy machine, it waited until its timeout.

**Cause.** The first guess, that stopping a node had hung, was wrong. The same steps in twelve JVMs at once stuck in 54 of
100 tries, and the survivor's report showed why: it was the controller's only voter, with two learners. The controller is
founded on one node, and it laid out groups as soon as the others were its *target*. So for a moment a run's record was acknowledged
from one disk, and the loss of that disk would have needed a salvage.

**Fix.** Refusing orders whenever the controller is short of voters would also stop a salvaged one, which may have
nowhere to grow. Instead the first groups, without which no run opens, wait until the controller's target are all voters.
`FormingTest` holds that. The same steps in eight JVMs then stuck in none of 54 tries. The test that hung is unchanged.
