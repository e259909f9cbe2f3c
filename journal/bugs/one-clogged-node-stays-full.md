# One clogged node stays full for as long as other groups flow

Status: fixed

**Found by** a tester of the fixes, a model. It came with the fix of [bug 54](54-space-too-soon.md).

**How it showed.** Half-built events filled one smaller node of five, and the readouts ignored the busy signal. After 50 s with `--full-after 5s`, 59% of puts still got `FULL`. It cleared once the readouts paused.

**Cause.** `FilterSupply` counted every event that the run's filters got. New events of groups that aren't on the full node never run out, and their deletes free nothing there.

**Fix.** The filters' supply is the events that began before the node was full, in any group. While filters get those, a late readout may still be on its way to the full node's events.
Younger ones show only that the readouts have gone past them. A full node begins no event, so all of its own count, and the rule needn't know where a group lies.
Nodes now tell their neighbours the age of the oldest event that they supplied.

Ages are in log time, which stands still between owners. So an event also counts if it began within a quarter of `--full-after` and a second after the node was full.

**Not taken.** Counting only the full node's groups, as first planned. A readout that catches up through other nodes' ranges, or a farm that works through their backlog, would then lose the full node's events: that is bug 54.

**What failed.** At first a node remembered only ten minutes of supply, so with a longer `--full-after` the clog lasted. It now remembers the longest of its runs', in coarser steps.

**Cost.** Eight bytes of heap for each event, and a changed message between nodes.

**Tests.** `LastResortScenarioTest.althoughGroupsOfOtherNodesFlow`, and for the other side `notWhileALateReadoutCatchesUpInGroupsOfOtherNodes`.
