# In a full buffer, workers yielded to puts that were refused

Status: fixed

**Found by** the audit, with [bug 11](11-loss-in-a-full-buffer.md).

**How it showed.** On a starved machine with a full buffer, the lone filter fell to 2 to 5 events a second.

**Cause.** A put's wait counts toward the node's load whether it is saved or refused, and so does that of a repair's copies. On a node without room, workers get nothing for 5 to 7 s, and then a share of the bytes that puts have saved.
A full buffer saves none, which left them the floor of ten calls a second.

**Fix.** Workers don't yield on a node that owns a group which refuses new events for space. Only their deletes can let a put in, or make room for a repair.

In the simulator, under a flood of refused puts, a filter with one slot got nothing for 7 s. It now gets 29 events a second from the start, which is what the saturated nodes' commits allow.
On real nodes that ran an eighth of the time, a filter finished no event in 4 s, and now 128 to 256.

**Cost.** While one of its groups is full, a node's other groups' puts share it with workers. One look at each owned group's health a tick.

**Test.** `FullBufferFarmScenarioTest`.
