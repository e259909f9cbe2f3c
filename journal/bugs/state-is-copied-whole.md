# A node with few groups refuses events when as little as half of its index's heap is used

Status: open

Harm: stall

Meanwhile: Keep the default number of groups for each node, or give such a node twice the heap.

**Found by** a model that audited the journal.

**How it shows.** A replica that has fallen behind holds its old state and its owner's at once. So a node keeps room for a second copy of its largest group, which with one group is half.
The room is set aside before a copy begins, so no way was found for it to stop a node.

**Cause.** The receiver builds the new state beside the old, which says where its payloads are. The owner [sends it in slices](../decisions/states-in-slices.md), but must write each event that changes before its turn, so behind a stalled link it may hold a whole copy too.

**What was tried,** on paper. The receiver would have to merge the state into its own, event by event. A transfer that broke off would then leave it with neither, though it is still counted as a holder of its payloads.
The two states could share the cells of unchanged events. That bounds nothing, since a replica that was away for long shares no event with its owner.

**Test.** `IndexRoomTest.soCanOneGroup` is expected to fail.
