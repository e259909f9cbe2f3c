# 43. One node's return crashes both others

Status: fixed

**Found by** the replication tester, a model; a second tester, also a model, showed it on the controller's log.

**How it showed.** While one of three nodes was stopped, a group logged 4,500 keeps with results of 6,000 bytes. When the node returned, the owner
exited with `a frame of 16783382 bytes exceeds 16777216`. The other node won the group, sent the same, and exited too.

**Cause.** `Replicator` guessed that a committed entry shrinks to a sixteenth, as its payloads don't travel. An entry without payloads travels whole. So a
message that was meant to hold 1 MiB held 16, and its header took it past the frame limit. The transport's exception then ended the node.

**Fix.** The log keeps a second running total, of each entry's size without payloads, and messages are sized by that. Apart from it, no message can stop
a node: a packet of several messages that fits no frame is split, a single such message is dropped and logged, and any such reply becomes `INVALID`.
The other builders were read for their bounds: the map is at most 3.75 MiB, its edits 256 KiB, and states and payloads go in pieces.

**What failed.** The first scenario logged too little for each group, and passed on the old code. The tester's own program passed once on 0.6.0 on a busy
machine, so it can't be the test. The simulator's disks are too small for any log to reach 16 MiB, and a scaled frame limit would be passed by one fragment. So
`AppendSizeRule` holds every append of several entries to the scaled size of one message, which is stricter.

**Cost.** Eight bytes for each entry that a log tracks.

**Tests.** `CatchUpScenarioTest`, `PeerLinksTest`, and `AppendSizeRule` in every seed.
