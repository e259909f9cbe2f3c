# A small node holds fewer half-built events than it did in 0.6.0

Status: open

Harm: stall

**Found by** `ReturningFullScenarioTest`, whose case of 800 half-built events on disks of 40 segments passed in 0.6.0.

**How it shows.** The puts get `FULL` after about 757 events, before the test's fault begins. Nothing is lost.

**Cause.** It is the price of two fixes, which keep more of a disk in reserve: [bug 44](44-checkpoints-eat-the-reserve.md) and [bug 47](47-completing-fragments-refused.md).

**Tried.** Nothing. Both reserves protect data, which comes before capacity.

**Test.** `ReturningFullScenarioTest.alsoWith800HalfBuiltEventsOn40Segments`, which is expected to fail. The same events fit on 42 segments.
