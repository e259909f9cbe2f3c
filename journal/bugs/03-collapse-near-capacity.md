# 3. Three nodes near their capacity collapse

Status: open

**Found by** an audit of the known limits, in the record of [lasting overload](../lasting-overload.md#the-figures).

**How it showed.** A minute at 9,000 or 10,000 events/s had a third of its puts refused. `main --scale 5.5` left 17% unsaved in one run of three, when the disk slowed.

**Cause.** Not traced. The first looks like plain overload, and is no worse than in 0.5.0.

**What is left.** Only work on speed could end it, and none was tried for this release.

**Tests.** `StallScenarioTest.threeNodesNearTheirCapacityDoNotCollapseWhenTheirDisksSlow`, marked as expected to fail. With syncs of up to 300 ms, the model saves 600 of 2,000 events a second.
With quick syncs it saves all, and with up to 150 ms too. The model's disk has slow syncs where the real one lost bandwidth, so the cause may differ.
No test shows the collapse with quick disks: offered 2,400 events/s for 30 s, the model still saves 1,950.
