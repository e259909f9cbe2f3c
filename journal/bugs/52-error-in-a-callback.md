# 52. An `Error` in one put's callback leaves other puts without an end

Status: fixed

**Found by** a tester of leads, a model.

**How it showed.** In an outage one callback threw an `AssertionError`. None of 240 other puts had ended 20 s later, and those of its batch never did.

**Cause.** Only `RuntimeException` was caught around the callback. The error unwound the sweep of deadlines, which had already emptied its list.

**Fix.** Whatever a put's callback or a worker loop's listener throws is logged, and goes no further. Those are the only places where the client calls user code outside a future.

**Tests.** `PutEndingTest.anErrorInOneCallbackLeavesNoOtherPutWaiting`.
