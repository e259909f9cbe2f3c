# After very many claims, a salvage issues a token twice

Status: fixed

**Found by** the tester of limits, a model, by arithmetic. It was not shown on real nodes.

**Cause.** The count of claims carries into the token's generation. A salvage only raised the count to its generation's start, which a long count had passed.

**Fix.** A salvage also skips 2^32 claims beyond the survivor's count.

**Test.** `LackingPayloadsTest.thatHoldsWhenTheCountOfClaimsHasReachedTheNewGeneration`.
