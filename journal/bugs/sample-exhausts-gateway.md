# One sample of large fragments runs the gateway out of heap

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** `EV.SAMPLE COUNT 64` of fragments of 4 MiB gave an idle gateway `OutOfMemoryError`.

**Cause.** The events share 16 MiB, but each gets one whole fragment at least, so the replies came to 256 MiB. None of it was counted.

**Fix.** That of [the scans](49-scans-exhaust-gateway.md): each reply asks the memory budget, and is dropped if it doesn't fit.

**Cost.** Such a sample gets `FULL OVERLOADED`, and must ask for fewer events.

**Test.** `aSampleMetersItsFragmentsAndAListItsMissingSubdetectors` and `aReadOfManyGroupsNeedsMemoryAndReturnsIt` in `OwnTroubleTest`.
