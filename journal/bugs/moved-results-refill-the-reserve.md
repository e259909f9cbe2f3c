# Quarantined events' results wedge a full buffer

Status: fixed

**Found by** the tester of storage and room, a model, on 0.13.0.

**How it showed.** In a nearly full buffer without archivers, a second stage failed on events with results of 4 KB. After 7,400 quarantines nothing could be claimed, and `run close` was refused.

**Cause.** A stage's reserve was counted as what the results in the next stage left of it. A quarantine or a kept span moves a result on without a check, and so refilled it.

**Fix.** An event [owes the reserve](../decisions/room-for-results.md) wherever it goes, and a stage's backlog counts all later stages. The tester's 40,000 events drain.

**Test.** `StuckRunsScenarioTest.resultsThatSpansSendToAbsentArchiversMakeNoRoomForMore`.
