# Short leases run out while their replies queue on a slow link

Status: open

**Found by** the links' tester, a model. It is a gap in [the pacing of claims](filters-claims-on-a-slow-link.md), and was worse before that.

**How it shows.** Behind 50 Mbit/s, 32 filters of one gateway call `EV.CLAIM COUNT 48 LEASE 500` on a backlog of 80 KB events. In 80 s, 339 claims were empty,
and the filters got a fifth of what the link carried. With leases of 1 s they got three fifths, and with 30 s nearly all.

**Cause.** `ClaimWindow` aims at a queue of 1 s, and shrinks only after 1.5 s, whatever the lease. `ClaimScheduler` hands out no grant that is older than its lease, so the call asks again and ends empty.

**Left to try.** No fix has been tried. The queue could be bounded by a part of the lease.

**Test.** `SlowLinkTest.claimsShrinkUntilTheirRepliesComeWithinTheLease` is expected to fail.
