# Workers' pipelines stop a gateway for good

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** 500 connections each sent a pipeline of 256 reads and keeps. None finished, and the gateway served no batch or claim even after all had hung up.

**Cause.** Small commands took the reserve that a begun reply needs for its next page, and then waited behind such replies.

**Fix.** One reply at a time gets its page whether or not that fits. This costs up to 4.25 MiB.

**Test.** `ShortMemoryTest.aReplyGetsItsPagesAlthoughCommandsBehindSuchRepliesHoldTheReserve`.
