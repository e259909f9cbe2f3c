# A buffer that is full of half-built events stops if each lacks more than its nodes have left

Status: limit

**Found by** [a tester of full buffers](../full-buffer-test.md), a model: two fragments of 4 MiB on nodes of 128M, or 36 of 300 kB on 512M.

**What it takes.** No event is built, and none fits the last reserve of a majority of its group. That reserve is smaller on an *overfull* node, as when a readout died after its event had been granted room.
Overfull nodes alone stop nothing, even if they are all of a group: they grant what they have left. The status names the event and the command that lets one go. Nothing is lost unasked.

**Why no fix exists.** An event's first fragment doesn't tell the size of the others, which may fill a whole node. So whatever a node keeps back while it lets a second event begin, both may turn out to lack more.
To be safe it could hold only one half-built event at a time. And once the room is gone, only giving up saved fragments or adding capacity makes more.

**Tests.** `RoomGrantScenarioTest.anEventThatDoesNotFitIsSkipped` and `soDoesAGroupOfWhichEveryNodeIsOverfull`.
