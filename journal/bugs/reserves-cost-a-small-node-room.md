# A small node holds fewer half-built events than it did in 0.6.0

Status: open

Harm: stall

Meanwhile: Give it more capacity.

**Found by** `ReturningFullScenarioTest`, whose case of 800 half-built events on disks of 40 segments passed in 0.6.0.

**How it shows.** The puts get `FULL` after about 757 events, before the test's fault begins. With [fingerprints](../decisions/fingerprints.md#the-layouts), 613 events take as much index as those 800 did, and about 580 fit. Nothing is lost.

**Cause.** It is the price of two fixes, which keep more of a disk in reserve: [bug 44](44-checkpoints-eat-the-reserve.md) and [bug 47](47-completing-fragments-refused.md).

**Tried.** The last reserve was cut from two segments to one. The 800 events still didn't fit, and four cases of `LateCopyRoomScenarioTest` failed: in three every node ended overfull, and in one the buffer stopped.
The reserve for checkpoints wasn't cut, since a node that can't write one can't start again.

**Test.** `ReturningFullScenarioTest.alsoWith613HalfBuiltEventsOn40Segments`, which is expected to fail. The same events fit on 42 segments.
