# 73. A replay that was cut short can't be repeated if the run has `--incomplete-after`

Status: fixed

**Found by** the archive tester, a model.

**How it showed.** SIGTERM left one event half put, and it timed out. Every repeat stopped at that event with `EVENT_CLOSED`, after 103 of 3,000.

**Cause.** Batches ended in the middle of events, and any refusal ended the replay.

**Fix.** Batches end between events, unless one event passes 16 MiB. A kill can still leave one half put. A repeat then goes on past it, and fails at the end with the count of such events.

A tester of the fix, a model, found that the repeat exited 0 once a filter had finished that event and the retry window had passed. It now also fails if the run counts more incomplete events than the archive explains.

**Tests.** `ReplayTest.aRepeatSaysSoIfAFilterHasFinishedAHalfPutEvent`, `ReplayTest.aRepeatGoesOnPastAnEventThatWasMarkedHalfPut`.
