# A source that holds an event never hears a final refusal

Status: fixed

**Found by** the second clients' tester, a model.

**How it showed.** Filters that gather batches held 5 events and waited in `next` when their cluster was formed anew. In all three languages they waited for ever.

**Cause.** A refused loop stops, but ends only after its verdicts. Its end was the only news of the refusal, and the verdicts waited for further events.

**Fix.** A loop has `refused`, which completes at once. The gateway passes it on as the outcome of token 0, which older libraries ignore. Every `next` then raises it, where in C++ and Python only one caller heard, and verdicts may still follow.

**Rejected.** Failing `EV.NEXT` at once would have ended the loop, and lost the verdicts that can still work.

**Test.** `SourceScenariosTest.everyCallerHearsAFinalRefusalWhileAnEventIsInHand`.
