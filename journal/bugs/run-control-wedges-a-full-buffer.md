# Orders on runs can wedge a full buffer

Status: fixed

**Found by** the operator's tester, a model, on 0.7.0.

**How it showed.** Three nodes were full. Runs without events were opened, had 1,024 subdetectors left out, and were closed. After 39 of them, claims came back empty and `run close` was refused, also after a restart of all.

**Cause.** A run's record enters the map and every replica's index for good. Both needed only the room that is kept for claims and deletes, and so used it up.

**Fix.** Each packet says whether its sender is within one segment of its reserves. While the controller or any working node is, it refuses to open a run or to add to its leave-outs. Closing, changing and putting back go on.
A node that merely refuses puts has more room than that, so a leave-out still frees a buffer that is full of half-built events, unless it names hundreds. [A later fix](leave-outs-wait-in-a-full-buffer.md) ended the wait of leave-outs that is described below.

**Why the controller.** A replica can't refuse what is in the map: its group would take no puts for the run, or never close it.

**On the nodes.** The controller hears late what an order took, which is a megabyte for 1,024 leave-outs. So an owner also delays a config that grows until its replicas have room, beyond a first 4 KB. A close never waits, and does without delayed leave-outs.
With 29,000 plain runs, nodes stopped with `the last reserve of space ran out`. By the code, three things were in no figure, and are now charged: the controller's summary of each run, the map's growth since its last checkpoint,
and the end of a segment that so large an item may leave unused. A retired run no longer keeps its leave-outs in every replica, and a start drops those that earlier formats kept.

**Cost.** A byte in each packet between nodes. One overfull node holds up new runs until events are deleted, as it does their puts.

**Test.** `RunControlScenarioTest.ordersThatAddToTheRecordsOfRunsLeaveAFullBufferItsRoomForClaims`, `RunsInAFullBufferScenarioTest`, `RetiredRunsTest` and `MapMachineTest`.
