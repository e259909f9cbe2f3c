# Events were marked `SPACE` while one waited for a paused farm

Status: fixed

**Found by** the space fixer, a model. On real nodes with `--full-after 10s`, the first event was given up 7.8 s after a slow filter had got a whole one. It came with the fix of [bug 47](47-completing-fragments-refused.md).

**How it showed.** A late readout built an event from the reserves while the farm was paused. Its group lent no more, and the other groups gave up events that the readout would have completed.

**Cause.** The event counted as supply when it was built. While it waited, and when it was claimed, it was taken for one that is [younger than the clog](one-clogged-node-stays-full.md).

**Fix.** It counts as older than the clog from then on (`Front.isOver`).

**What failed.** Only the owner that lent the room knew that, so the loss [came back with a new owner](new-owner-forgets-loans.md).

**Test.** `SkewedReadoutsScenarioTest.norWhileOneOfThoseWaitsForAPausedFarm`.
