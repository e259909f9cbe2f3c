# Filters' claims pile up on a slow link

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** 32 filters claimed 48 events at a time behind 100 Mbit/s. In a minute over 250 claims were empty beside thousands of ready events, and a quarter of the deletes were `UNKNOWN`. The filters got a quarter of what the link carried.

**Cause.** [Only the archiver was paced](ordinary-events-over-a-slow-link.md). The replies needed 10 s of the link, so a call ended empty at its deadline while its reply was queued, and its caller asked again. Renewals and verdicts waited behind them.

**Fix.** `ClaimWindow` keeps the expected replies within what the link has lately brought in a second, and shares that among the calls. A request keeps its room past its call's deadline.
It loses it once its node is silent or a ping overtakes it, so failovers are as fast as before. A call that reaches its deadline while the window is full fails with `NO_MAJORITY`, and isn't told that nothing is ready.
The same filters now get 95% of what the link carries, with no empty claim beside the backlog and no `UNKNOWN`.

**Cost.** A claim may get fewer events than it asked for: on a slow link, and while a new client's window grows from 16 MiB. Until its first events come, a client has four requests under way at most.
Those first replies, or the ones under way when a fast link turns slow, still queue once.

**Tests.** `SlowLinkTest.manyFiltersShareASlowLinkAndNoneIsToldThatNothingIsReady` and `aClaimThatTheLinkHasNoRoomForFailsAndAsksNoNode`.
