# If an owner dies just as its chosen follower is starved, a range under way can end in doubt

Status: open

Harm: stall

Meanwhile: Let writers resend, as they do by default.

**Found by** a variant of `crawl.json`, with the faults at 30 and 31 s. One range's puts waited for 5 s, and 2,368 of them ended in `UNKNOWN`.

**Cause.** The follower that has the payloads stands first, and may have the longest log. It doesn't know yet that it is starved, so it wins. It then finds that out, and hands over.
The election and the handover each take several of its turns, which last up to a second. Later ranges go to the stand-in.

**Why it stays.** Only a log as long as its own can win its vote. The other follower would have to fetch that log's end before it stands, which Raft's elections don't do.

**Test.** `CrawlingMemberScenarioTest.aPutIsSavedInTimeThoughThatMemberIsFirstToSucceedTheDeadOwner` is expected to fail.
