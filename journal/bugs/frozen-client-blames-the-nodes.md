# A client that froze before its first map blames the nodes

Status: fixed

**Found by** `DroppedPutsIT` and `MainJobIT`, [once each](../measurements/frozen-tests.md#no-map).

**How it showed.** A command on a crowded machine failed with "no node gave the cluster's map (none answered)", though all nodes were well.

**Cause.** Its deadline had passed while its own thread was held up.

**Fix.** The message says for how long that was. The call still ends at its deadline.

**Test.** `FirstMapTest`.
