# A closed run or block forgets its last event, and its ledger lists the later numbers as missing

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it shows.** A run with blocks of 5,000 was [ended at event](../../docs/running-a-fill.md#ending-at-an-event) 17999, and lost nothing. The last block's ledger and manifest listed 18000-19999 as missing. After the close, `run show` gave no last event, and a close that named another one was answered `OK`.

**Cause.** A close dropped the ending from the run's settings, and a ledger counted every number of its block that never began.

**Fix.** From level 15 on, [both keep it](../decisions/ending-at-an-event.md#keeping-the-last-event). A block that lies wholly after its run's last event [still lists all its numbers](block-after-the-last-event-is-missing.md).

**Test.** `EndingTest`, `LastEventsTest` and `UnusedNumbersTest`.
