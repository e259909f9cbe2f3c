# 27. The audit passed any stall under 90 s

Status: fixed

**Found by** an audit of the known limits, by a model.

**How it showed.** It didn't: that is the fault. A group could stop for 89 s, which loses a burst, and the verdict was `OK`. No fault left a node half dead, so bugs 65 and 66 were never met.

**Cause.** The audit only waited for service to return, with a patience that was meant to tell "never" from "late".

**Fix.** `StallRule` finds the longest unbroken row of unanswered puts while a minority is at fault or returning. It may last 5 s, which is a client's default deadline, or 15 s beside a half-dead node.
Four new faults make such a node: dead data links, lost large packets, deafness in a full buffer, and a hung disk. 0.6.0 fails the first: its groups never serve again.

**Rejected.** Shortening the 90 s. That wait also covers a farm that drains a full buffer, and it would miss a second stall later in the same fault.

**A second reading,** by a model that hadn't written it, found three ways to pass a real stall, now closed. `FULL` was no stall, even from an empty buffer. An overload that ended in a fault's first seconds excused all of it.
And `DEAD_DATA_LINKS` passed if it found no link to kill. These are left, with only the 90 s:

- Refusals in a buffer that was over a quarter full, so all of `DEAF_WHEN_FULL`'s. One run waited 28 s for service after a kill in a nearly full buffer, and passed.
- Claims, reads and verdicts that stall while puts go on, and a busy signal that stays up, or rises again, beside a half-dead node.
- The faults of disks, of `DESTROY_*` and of operators' orders, which have no bound. Stalls just under the bound may also follow each other.

**What the audit still doesn't see** is listed in [its section of the manual](../../testing/README.md#the-audit). The bound is off with `--overload`, where puts time out with no fault.

**Tests.** `CheckerTest.aMinorityMayHoldPutsUpForItsBoundAndNoLonger`, `refusalsAreAStallWhileTheBufferHasAmpleRoom` and `anOverloadExcusesNoStallAfterItsEnd`. `AuditTest` applies the bound to the basic faults.
