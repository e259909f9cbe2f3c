# Closed runs fill the map, and then no run opens

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** Runs without events were opened, had 1,024 subdetectors left out, and were closed. After 191 an empty buffer of 128M was full, and `run open` was refused for good. Plain runs reached that limit at about 63,000.

**Cause.** The map is one item of a checkpoint, so it must fit a segment. It took 62 bytes for each run, and 20 for each subdetector that was left out.

**Fix.** The map keeps every record whole, but packed in pages of 256 runs. A plain run takes under 2 bytes, and an order about 10, or 700 for 1,024 scattered subdetectors.
Leave-outs beyond 64 bytes a run stop at 3.25M, so that they can't keep runs from opening. An edit repacks one page.

So many runs would have exhausted a small heap, since the map and the summaries were in no figure of it. They now count as index. Once the records of runs take half of a node's index or a third of its file,
`run open` is refused at once with that reason, and larger nodes cure it. Half of the file was tried first, and left an empty node of 128M 76% full.

**On real nodes** of 256M, 400 runs with 1,024 scattered leave-outs and 66,000 plain ones were closed, and their records outlasted a restart. Full nodes of 128M took 16,357 runs, refused the next,
restarted and drained. They were refused by name at 72,000, under the first rule. The figures for larger heaps are worked out, not measured.

**The bounds that stay** are in [the limits](../../docs/limits.md#memory). The map holds two million plain runs, or 300,000 usual orders, or 5,000 of 1,024 scattered subdetectors that differ from run to run.
The sets of groups that runs were opened on [are packed too](group-lists-fill-the-map.md).

**Rejected.** Dropping closed runs' leave-outs loses the only record of their gaps. Keeping closed runs at the controller alone would lift the map's bound, but reads, puts and the list of runs would then need the controller,
and every replica would still keep each run's totals.

**Cost.** Disk format 7 and both wire versions. A pass over a run's leave-outs unpacks them. Each client holds about 60 bytes for each run.

**Tests.** `AdminCommandsTest`, from `closedRunsLeaveRoomForNewOnes` to a million runs, `RunTableTest`, `OutgrownNodesScenarioTest`, and `StoredDataTest` with a folder of format 6.
