# A buffer of fragments over 2 MB can be full at under half its size

Status: open

Harm: stall

Meanwhile: Give such a buffer twice the capacity. The fill and the busy signal are true.

**Found by** the core's tester, a model.

**How it shows.** Fragments of 2.3 MB filled 47% of 512M and 49% of 2G. Those of 2.2 MB filled 87%. With giants between them it can be two fifths.

**Cause.** A record never spans segments, and only one of that size fits in 4.25M. [Copying](segment-ends-fill-the-buffer.md) would leave the same end again.

**What was weighed.** Nothing was built. Larger segments raise a small node's reserves, and records that span segments need a new format.

**Test.** `SegmentEndsScenarioTest.fragmentsOfJustOverHalfASegmentFillMostOfTheFile` is expected to fail.
