# Stand-ins make a drained run's span ledger uncertain, though no number was skipped

Status: fixed

A run that is closed and drained keeps, for each group and slot, only a count and its lowest and highest event. That names every event if no number was skipped.
Ranges that went to a stand-in are holes in their home's share. So after one node's restart, a span's ledger has `uncertain` events,
and a late repeat of a put gets `TOO_LATE`, which a readout counts as lost, instead of `FINISHED`. No answer is false, and the whole run's count stays exact.

**Fix.** A retired share keeps its holes, if all are whole ranges and there are at most 64 (`Share.keepHoles`).
`StandInEdgesScenarioTest.aDrainedRunThatSkippedNoNumberCountsAnySpanExactly` shows it.

**What failed.** That test at first hoped that a restart would send ranges away, and skipped itself when none went. It stayed marked as expected to fail, unnoticed. Now it stops the home, and checks who holds the range.
