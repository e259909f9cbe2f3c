# A source with a longest hold of 0 never gives an event

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** It claimed and gave back the same 20 events up to 609 times each, while a thread waited in `next`.

**Cause.** An event could wait for half the longest hold, although a claim lasts for its lease however short that is.

**Fix.** It may wait for half of the longer of the two, up to a lease, in all three languages. Java's source times that on a thread of its own, since a blocked listener held its give-backs up.

**Test.** `SourceScenariosTest.aSourceWithoutALongestHoldGivesEvents`.
