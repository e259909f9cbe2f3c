# A dump leaves a span's stream out

Status: fixed

**Found by** an independent tester, a model, before any release had spans.

**How it showed.** A filter held an event of a kept span when all nodes were killed. `evbuf dump` wrote it to `_default`, and not to the span's stream.

**Cause.** The dump took such an event as kept, but asked for its present streams, and it has none until it leaves its filter. An unapplied keep lost the span's stream too.

**Fix.** The dump asks for the streams that the event will have.

**Test.** `StoredEventsTest.aSpansEventsThatFiltersHoldAreInItsStream`.
