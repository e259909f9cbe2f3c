# 54. Events were marked `SPACE` too soon

Status: fixed

**Found by** the events tester and one who followed up leads, both models.

**How it showed.** Thousands of events were given up while a filter got one every half second; at the moment that filters ran out of events; at once after a restart;
and in an empty buffer, beside a node that was cut off inbound.

**Cause.** Each node had one timer. It counted from when the node began to refuse, or from 1970, and looked at whether anything could be claimed only at the present instant.
Owners believed it even of a node that had heard nothing for a minute.

**Fix.** One rule, in `LastResort`, of two times that must both have reached the run's `--full-after`:

- `StuckTimer`: some replica's node has been full. It counts only what that node has seen, and starts again after a restart, a freeze, or 3 s without the owner of a group that isn't stopped.
- `FilterSupply`: the run's filters have had nothing. An event that is built, waits, is claimed or is finished starts it again. While the busy signal is up,
  nodes tell their neighbours which runs have had such events, because a subdetector that catches up may complete events only on other nodes.

A new owner also waits up to 10 s, as it does for leases, so that readouts can reach it.

Events that began after the node was full [don't count](one-clogged-node-stays-full.md). Two more kinds don't count. One that has failed twice may come round for an hour, and would keep the buffer clogged for as long. And events that
another group has just given up would have each group wait its turn, so that a large cluster freed only a little room each time.

**Not taken.** A timer for each run alone: a farm that takes several runs would see one given up while it works through another's backlog.
One cluster-wide timer: a second run that flows on other nodes would stop the last resort for good.

**While that rule lasted,** until 0.10.0 [replaced it](../decisions/full-buffer.md): A node knows the groups of the nodes with which it shares one. With the default eight groups a node, those are up to 48 nodes.

**Cost.** A buffer that is still clogged after one quarter waits the whole time again for the next. A claim or watch costs one more look-up in a map.

**Tests.** `LastResortScenarioTest`, `StuckTimerTest`.
