# One small reply lets filters' claims pile up on a slow link

Status: fixed

**Found by** the links' tester, a model. It is a gap in [the pacing of claims](filters-claims-on-a-slow-link.md), and was worse before that.

**How it showed.** Behind 50 Mbit/s, 32 filters of one gateway call `EV.CLAIM COUNT 48` on a backlog of 80 KB events. Four more call `EV.CLAIM WITH NONE`.
In two runs of 50 s, 53 and 85 claims were empty, and 314 and 674 deletes `UNKNOWN`. Without those four filters there was none of either.

**Cause.** `ClaimWindow` expected each event to be as large as those of the last reply, whatever that claim selected. After a small one, all waiting calls asked in full and reserved almost nothing.
A small event among large ones did the same.

**Fix.** `EventSizes` keeps a size for each selection. It is the mean of the last reply or of about the last 256 events, whichever is larger.
The same filters now get 95% of what the link carries, with no empty claim and no `UNKNOWN`.

**Cost.** A selection's first requests each reserve 4 MiB, as a new client's do. After a long stretch of small events, the first replies with large ones still queue once.

**Tests.** `SlowLinkTest.aSmallReplyLetsNoMoreLargeOnesOntoTheLink` and `aSmallEventAmongLargeOnesLetsNoMoreOfThemOntoTheLink`.
