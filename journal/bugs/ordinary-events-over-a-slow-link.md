# Ordinary events stall an archiver on a slow link

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** Behind 12 Mbit/s, an archiver with a backlog of 1,000 events of 80 KB wrote no row for 40 s or more at a time. The link was full throughout, and carried 276 MB for the 80. Nothing was lost.

**Cause.** [The fix for large events](giant-over-a-slow-link.md) paced pages, but these events come with their claims. There were two causes:

- The client took a claim that was unanswered for a second for one in a stopped group, and made it again. So each reply that waited for the link caused more. That could hit any worker or gateway.
- The archiver had 16 claims of 4 MB under way, which is 43 s of that link. Replies that came after their lease of 15 s were given back, and claimed again.

**Fix.** After that second the client pings the node, and claims again only if the ping's answer comes first. A link keeps its order, so a reply that only waits for it can't be overtaken.
`ClaimPacer` starts with one claim of 12 events. It allows as many claims at once as a reply has shown the link to carry in 2 s, and a late reply lowers that. A lone claim asks for about 1 MiB, so that a page fits beside it.
The 80 MB now take 81 MB and about a minute. The client's window has since [taken the pacer's place](../decisions/less-code.md).

**Not taken.** A claim could count as stuck only while no part of a reply arrives. But on a busy fast link, a claim in a stopped group would then wait for its whole deadline.

**Cost.** A claim in a stopped group goes elsewhere one round trip later. An archiver needs one quick reply of some size, or 15 full ones of tiny events, to reach 16 claims.
If a fast link turns slow, the claims that are under way still queue on it once.

**Tests.** `SlowLinkTest.claimsWhoseRepliesWaitForTheLinkAreNotMadeAgain`, `anArchiversClaimsDoNotPileUpEvenAfterATrickle`, and `ArchiverTest.theFirstClaimIsSmallAndOneThatFindsTheLinkFullCausesNoPause`.
