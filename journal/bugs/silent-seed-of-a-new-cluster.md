# Old nodes take puts again when a seed of the new cluster falls silent

Status: fixed

**Found by** the clients' tester, a model, as a gap in [the earlier fix](old-majority-beside-other-credentials.md).

**How it showed.** Two of a gateway's three seeds were formed anew with other credentials, and its puts got `DENIED`. One of the two was then frozen, and the old nodes saved about 370 puts in 20 s.

**Cause.** A seed's last denial counted only once its dial had ended. A silent seed's never did, so it counted neither way.

**Fix.** It counts as soon as the round stops waiting for that seed.

**Cost.** The same tester showed it: a gateway's only seed dies, another cluster's node runs at that address for some seconds and is stopped, and the gateway's puts stay `DENIED` beside a healthy majority.
The client sees just the same when its cluster was formed anew and that seed is down, and then a `SAVED` would be a loss. So it stays, and the manual now says what ends it.

**Test.** `SeedCheckTest.norWhileASeedOfTheNewClusterIsSilent`.
