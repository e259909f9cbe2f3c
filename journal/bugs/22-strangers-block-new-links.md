# 22. Strangers can keep new links from opening

Status: open

**Found by** an audit of the known limits.

**How it shows.** A node has 4,096 places for handshakes, and 1,024 for one address. Callers on four addresses that connect and say nothing hold them all, with no credentials. Open links go on.

**Cause.** A caller keeps its place for 5 s, and when none is free the newcomer is the one turned away.

**What is left.** No fix has been tried yet. The oldest silent caller of the address that holds most could give up its place.

**Tests.** `BoundsTest.silentCallersInEveryPlaceDoNotKeepAClientOut`, marked as expected to fail. It has four places, and one address.
