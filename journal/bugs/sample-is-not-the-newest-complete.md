# A sample misses waiting events, and gives partly freed ones as complete

Status: fixed

**Found by** two testers, both models.

**How it showed.** Under `--claim-after` a sample was empty. After a partial keep it had one of four fragments, and was not marked truncated.

**Cause.** The listing skipped delayed events, and ignored freed fragments.

**Fix.** It includes the first and leaves out the second. The client also drops an event that loses fragments between the list and the read.

**Test.** `SampleListingTest`.
