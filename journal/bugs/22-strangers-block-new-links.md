# 22. Strangers can keep new links from opening

Status: fixed

**Found by** an audit of the known limits.

**How it showed.** A node has 4,096 places for handshakes, and 1,024 for one address. Callers on five addresses that connected and said nothing held them all, with no credentials.
A real node then answered none of 200 Hellos. Open links went on.

**Cause.** A caller kept its place for 5 s, and when none was free the newcomer was the one turned away.

**Fix.** `HandshakePlaces` lets the newcomer in, and closes the caller with the least claim: the oldest that has sent no valid Hello. If most have sent one and then stall, the address that holds most gives way.
The same node answers 200 of 200.

**What was rejected.** Always closing the oldest caller. In a storm of real clients that would end each key exchange just before it finished. So among addresses that hold as many, the newcomer is still turned away.

**What it can't do.** A caller that knows the id of the set of credentials, and stalls 1,024 key exchanges, still keeps out others on its own address. Nothing tells it from them before TLS has ended, so that is [a limit](strangers-can-stop-some-clients.md).

**Cost.** None while a place is free.

**Tests.** `BoundsTest.silentCallersInEveryPlaceDoNotKeepAClientOut`, `HandshakePlacesTest`.
