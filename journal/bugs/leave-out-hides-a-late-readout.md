# With a subdetector left out, a full buffer didn't wait for a late readout

Status: fixed

**Found by** the space fixer, a model, from the code. The fix of [bug 47](47-completing-fragments-refused.md) had missed it.

**How it showed.** On three real nodes a late readout was building an event a second from the reserves, on its way to the half-built ones. Though the filter got each, 2,081 events were marked `SPACE`.

**Cause.** An event that was lent room counted as supply only if it was whole. Beside a leave-out, every event is built as `LEFT_OUT`.

**Fix.** Those count too (`Event.lacksNothingExpected`).

**Test.** `SkewedReadoutsScenarioTest.norIfThoseLackASubdetectorThatIsLeftOut`.
