# 6. The retry window shrinks to 15 s in a node with room

Status: fixed

**Found by** an audit of the known limits, and shown on real processes by the record tester, a model.

**How it showed.** An identical retry got `FINISHED` 16 s into a window of 5 minutes, with the buffer 11% full. A window of 4 minutes promised more than one of an hour.

**Cause.** Deleted events had a fixed share of a node, and every window of 5 minutes or more gave way to it.

**Fix.** A window that was asked for holds in full, and new events wait for its room. Only the default gives way. Beyond their share, deleted events borrow free room
until the node is half full, and give it back as held events come. The other half stays free for bursts and for a peer's groups, since forgetting takes an entry and a checkpoint.

Borrowed room doesn't show in the fill level, or a drained buffer would read 50% for five minutes. Refusals and the busy signal go by the true fill.

**Not built.** A new field could have marked the default, but runs' settings are stored in several places and formats. So the default is still the value of exactly 5 minutes,
and a request for 5 minutes is stored as 1 ms more. Runs that were open before the upgrade keep the default as it was.

**Cost.** A busy node carries more deleted events, in its heap, its checkpoints and the states that it sends to peers. A window of over 5 minutes now caps the rate, as shorter ones did.

**That the default shrinks** is [a limit](what-a-full-node-forgets.md).

**Tests.** `RetryWindowScenarioTest`. `RetryWindowTest` now deletes 170 more events to pass the cap, and expects a long window to hold.
