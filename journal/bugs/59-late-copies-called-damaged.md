# 59. Intact fragments are called `DAMAGED`

Status: fixed

**Found by** a tester of leads, a model, and by the simulator at seeds 6001678 and 6015766.

**How it showed.** After an outage, 8 of 7,200 gets ended in `DAMAGED`, and were intact when read again.

**Cause.** There were three.
1. An owner answered `DAMAGED` for any payload that it lacked, also a late copy that it was about to fetch. The last answer before a deadline is what the caller gets.
2. Both seeds, traced on 0.6.0, were scans that ended after 0.8 and 1.2 s of a deadline of 1.5 s. A read that was begun ahead, for an earlier page, failed at that page's deadline, and took the next page with it.
3. The simulator's check itself missed a payload that was sent before the owner turned a read away, and arrived after. That failed seed 179 during this work.

**Fix.** An owner answers `Fetching`, which ends as `NO_MAJORITY`, until twelve fetches of the event have brought nothing, or it is the only replica. A scan asks again if a read of an earlier page fails.
The check holds `Fetching` to the same rule as `DAMAGED`, and counts a payload that set out while the read was under way.

**Wrong guess.** That the check's blind spot also explained the two old seeds. With only that mended, both still failed on 0.6.0.

**Cost.** The first read of a lost fragment is told so only after about a second.

**Tests.** `SpareOwnerScenarioTest.aLateCopyThatCannotBeFetchedInTimeIsNotCalledDamaged`, `ScanTest.aPageHasItsWholeDeadlineThoughItsReadAheadBeganEarlier`.
