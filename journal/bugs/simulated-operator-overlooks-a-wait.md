# The simulated operator overlooks a wait that the status names

Status: fixed

**Found by** seed 21001809 at 9ffa9504. The fault was the simulator's.

**How it showed.** Two nodes with no groups lost power while the controller had no owner. A new group was founded on them, and on a node that was gone for good,
before the controller had told them how many groups there were. They couldn't know that they had forgotten nothing of it, so they waited, and no run could be opened.

**Cause.** The operator helps only a node that has not settled since it lost power. One without replicas counted as settled after 3 s.

**Fix.** Those 3 s now begin once the controller has had an owner since the node's start. The operator then declares the absent node lost, and that seed passes.
So the simulator accepts one more wait than before. A node that fails to ask a working controller is still not excused.

**Test.** None but that seed, which later commits play differently.
