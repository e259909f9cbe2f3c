# 3. Three nodes near their capacity collapse

Status: open

Harm: stall

Meanwhile: Obey the busy signal.

**Found by** an audit of the known limits, in the record of [lasting overload](../decisions/lasting-overload.md#the-figures).

**How it showed.** A minute at 9,000 or 10,000 events/s had a third of its puts refused. `main --scale 5.5` left 17% unsaved in one run of three, when the disk slowed.

**Cause.** With quick disks: lending among saturated nodes, and claims that commit behind a full window. [Both are mended in the model](../decisions/overload-levels-off.md).
With syncs of up to 300 ms a commit takes 0.55 s, so the window of 24 MB lets a node save 400 events a second, narrowed or not.

**Since 0.17.0** [the windows widen with slow syncs](../decisions/intake.md#what-followed). On roomy nodes the model then saves every put (`StallScenarioTest.windowsWidenForSlowSyncs`). Since the window [finds a slow disk's rate sooner](../decisions/signs-of-life.md#slow-disks), the test below passes too. That was not tried on a real slow disk.

[On one host](../measurements/one-host-targets.md), nine nodes on two cores save 35 to 68% of their capacity whole in an overload. Their collapses are [explained and mended](../decisions/signs-of-life.md). And `small`, which is `ok` on 0.16.0, [has late or unsaved puts after its kill](dead-nodes-groups-split-unevenly.md). Its [shedding long after a burst](node-idles-while-it-sheds.md) is mended.

The rest of this file is of 0.16.0.

**What was left.** A window that grows with the time of a commit, and the memory for it. Real nodes still finish half their capacity in an overload's first seconds, and 37 to 59% over 20 s.
Slow nodes with many readouts collapse outright. [Less credit](../decisions/standing-credit.md) eased that, but did worse in bursts.

**An attempt.** With the node's and the group's window both four times as wide, the model saved 1,653 whole events a second in place of 677, and left 18 puts unsaved in place of 68,495. So the window is the cause there.
It was not kept: a node's memory and its links' buffers are sized for 24 MB, and a window that is always that wide would hold claims up. It has to follow the time of a commit, within a budget that the node reserves.

**Tests.** `StallScenarioTest.threeNodesNearTheirCapacityDoNotCollapseWhenTheirDisksSlow`. With syncs of up to 300 ms, the model saved 600 of 2,000 events a second.
With quick syncs it saves all, and with up to 150 ms too. The model's disk has slow syncs where the real one lost bandwidth, so the cause may differ.
`OverloadModelTest` covers quick disks.
