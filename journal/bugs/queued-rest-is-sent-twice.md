# Near a full buffer, a put was sent twice without a fault

Status: fixed

**Found by** `FlowRules`, in `OverloadModel` at twice the capacity with a buffer that fills: in 2 of 14 seeds, for 130 and 152 fragments. Nothing was lost.

**Cause.** The rest of a put waits at the node, and goes back to its client once it has got nowhere for half a second and two commits. That happened needlessly in two ways, while a follower was short of room for entries.

1. The rest waited a second in its group's queue, and that counted against it. The puts beside it stayed, and so did its own resend.
2. Such a follower takes an entry only while nothing else is uncommitted. A put waited for that only if other puts were in the log. Claims and verdicts were there too, so it was tried and put off again and again.

**Fix.** Only the time outside the queue counts. That cured both seeds, but another failed at level 15. So a put now also waits in the queue for any uncommitted entry. In 24 seeds no rest then went back. One that keeps being put off still does, since it holds its link's credit.

**Tests.** `PutRestsTest.butNotForOneLongWaitInTheQueue`. `OverloadScenarioTest.thatFillsTheBuffer` failed without the second part at `44917539`.
