# 83. A closed loop doesn't give back an event whose first page was being read

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** A loop's connection closed while the gateway read a large event's first page. The event was never sent, and stayed claimed for its whole lease.

**Cause.** The close made the loop let go of all its claims, and the give-back that followed went through that loop, which ignored it. A reply that was ready but had not begun met the same end.

**Fix.** Once a loop is closed, the gateway gives such events back by their tokens, as it does for `EV.CLAIM`.

**Cost.** None.

**Test.** `aClosedLoopGivesBackTheEventWhosePageWasBeingRead` in `OwnTroubleTest`.
