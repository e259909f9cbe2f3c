# A lagging series' new events get `TOO_LATE` once the buffer has been 75% full

Status: fixed

**Found by** a tester of the known issues, a model, on 0.13.0.

**How it showed.** Event numbers had a trigger type in their low bits. Another run's payloads took the buffer past 75% once. At a fill of 1%, 992 of the slow type's next 1,000 events got `TOO_LATE`.

**Cause.** Finished numbers were merged into spans at that fill, however little room that freed.

**Fix.** They are merged only while they themselves take a quarter of a node, or of a run's share, that is 75% full. That case is [a limit](numbers-that-fill-a-node-are-merged.md).

**Cost.** A long run of far-apart numbers may keep that quarter until it is closed.

**Test.** `RoomOfRecordsTest.aBufferThatIsFullOfOtherThingsShutsNoLaggingSeriesOut`.
