# A kept span misses the events that an archiver holds

Status: fixed

**Found by** an independent tester, a model, before any release had spans.

**How it showed.** Four events were kept for `mu`, and a span was kept for `nova` while an archiver waited for their file to fill. They reached only `mu`.
Yet their block's final ledger counted four in `nova`, and its manifest said for good that it was not complete.

**Cause.** A claim names the streams that the event has when it is granted. The ledger counted those that it had when it was deleted.

**Fix.** The entry that adds a span gives back each archiver's claim to which it adds a stream. Counting only the claim's streams was rejected:
they would have to be stored, and the span's stream would still lack those events.

**Tests.** `StageScenarioTest.aNewSpanEndsOnlyThoseArchiversClaimsThatLackItsStream`, and the audit's `SPAN` and `BLOCK` rules.
