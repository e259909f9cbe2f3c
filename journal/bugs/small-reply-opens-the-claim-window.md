# One small reply lets filters' claims pile up on a slow link

Status: open

**Found by** the links' tester, a model. It is a gap in [the pacing of claims](filters-claims-on-a-slow-link.md), and was worse before that.

**How it shows.** Behind 50 Mbit/s, 32 filters of one gateway call `EV.CLAIM COUNT 48` on a backlog of 80 KB events. Four more call `EV.CLAIM WITH NONE`.
In two runs of 50 s, 53 and 85 claims were empty, and 314 and 674 deletes `UNKNOWN`. Without those four filters there was none of either.

**Cause.** `ClaimWindow` expects each event to be as large as those of the last reply, whatever that claim selected. After a small one, all waiting calls ask in full and reserve almost nothing.

**Left to try.** No fix has been tried. The expected size could fall slowly, or be kept for each selection.

**Test.** `SlowLinkTest.aSmallReplyLetsNoMoreLargeOnesOntoTheLink` is expected to fail.
