# A failing stream, stage or run passes for healthy while others work

Status: fixed

The operator's tester, a model, found both forms. While one stream couldn't be written and another could, `EvbufArchiverFails` never fired, and a fifth of the statuses were green. While the workers of a second stage failed on every event, the status was green, or said to add workers.

**The cause.** Events that fail back off, and so are in no queue's age. What was left to tell was a flag that any archived event cleared, and the rate of the whole farm, which the first stage kept up.

**The fix.** Each group counts by stage the events on which workers keep failing, from its own state, so the count also outlasts a restart. An archiver fails for as long as such an event is held. A stage's filters fail if it has ten such events, and they have lately finished none in any group. I first asked that most of its events be failing, but a worker with one slot gets through too few. Then I asked for one, which blamed healthy workers for a bad event at the end of a run, as a reviewer, a model, found.

`TokenRulesTest.itsFailureLastsUntilThatEventIsArchivedWhateverElseIs` and `DiagnosisTest.workersThatFailOnAStageAreNamedThoughOthersFinishEvents` show it.
