# A late grant goes to a later claim

Status: fixed

**Found by** each of two testers, a model.

**How it shows.** A claim's reply was lost for 1.2 s, the call ended empty, and the worker claimed again. That claim got the old grant, even after an acknowledged hold, span or discard. Another worker had the event 2 s into a lease of 3.

**Cause.** `ClaimScheduler` gave leftover grants to any like call that waited. A unit test even demanded that.

**Fix.** A grant goes only to a call that was in its request, and is otherwise given back. That costs the event one more claim, and no failure.

**Test.** `ClaimTest.aLateGrantNeverGoesToALaterCall`, and the simulator's fault `LATE_GRANTS`. No seed had found it, since the simulated workers drew new options for each claim. Workers that claim alike, with a node's replies cut at random moments, still passed 120 seeds. The fault now cuts the link just as a grant is sent, and each lease must have begun after its call. Without the fix, 3 of 16 seeds fail.
