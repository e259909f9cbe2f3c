# The status named no cause when `--claim-after` filled the buffer

Status: fixed

**Found by** the operator's tester, a model, on three nodes.

**How it showed.** A run's `--claim-after` was longer than the buffer lasted, so the trigger stopped while a healthy farm asked in vain. The status said only that the buffer was 85% full, and advised getting its events filtered.

**Cause.** Only held stages were named. The reports count held and delayed events together, and that count served only to excuse the farm.

**Fix.** The delayed events are that count less those of the held stages. If they are most of a nearly full buffer or share, a finding names the run and its setting, and the advice is to wait or to add room.

**Not chosen.** A hold is named from a fill of 40%. A run that keeps a look-back time may rightly stay at that level for days, so the same rule would have been a lasting false alarm.

**Tests.** `RoomFindingsTest.aClaimAfterTimeThatFillsTheBufferIsNamed` and `oneThatFillsAShareIsNamed`.
