# `EV.TELL` acts with the loop's role, not the sender's

Status: fixed

**Found by** the guards' tester, a model.

**How it showed.** An archiver's connection that knew a worker's loop told it to delete an unfiltered event, and a worker's did the same to a kept one. Both took effect.

**Cause.** Only `EV.WORK` checked the role against the loop's queue. Another connection may name the loop, and its own may change its role with `AUTH`.

**Fix.** `EV.TELL`, `EV.HOLDS` and `EV.NEXT` each make that check.

**Test.** `AccessTest.norThroughTheOthersLoop`.
