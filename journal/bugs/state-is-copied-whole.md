# A node with few groups refuses events when as little as half of its index's heap is used

Status: open

Harm: stall

Meanwhile: Keep the default number of groups for each node, or give such a node twice the heap.

**Found by** a model that audited the journal.

**How it shows.** A group's state passes through the heap whole when it is copied to a replica. So a node keeps room for a second copy of its largest group, which with one group is half.
By reasoning, encoding a large state also holds up the owner's other groups. That was not timed. The room is set aside before a copy begins, so no way was found for it to stop a node.

**Cause.** The owner encodes all of the state in one turn, since it changes in the next. The receiver builds the new state beside the old, which says where its payloads are.

**What was tried,** on paper. The owner could send its checkpoint's chunks from the disk, but must then keep their segments through the transfer, which a full disk has no room for. That frees only the sender.
The receiver would have to merge the state into its own, event by event. A transfer that broke off would then leave it with neither, though it is still counted as a holder of its payloads.

**Test.** `IndexRoomTest.soCanOneGroup` is expected to fail.
