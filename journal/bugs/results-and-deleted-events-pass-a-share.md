# Results and deleted events take a run far past its share

Status: fixed

**Found by** two testers, both models, on 0.13.0.

**How it showed.** A run with a share of 30% took the buffer to 96% with results, or to 86% with the deleted events of a long retry window. Every trigger paused.

**Cause.** No verdict asked about the share, and it did not count deleted events.

**Fix.** At its share, a run's results [grow only by a bounded backlog](../decisions/room-for-results.md). That holds for closed runs too. Deleted events count unless their window is the default, which gives way.
While they fill over half of a used-up share, no resend begins an event. The first case now ends at 31%.

**Cost.** A run with a share and a long window pauses sooner.

**Tests.** `StuckRunsScenarioTest.resultsStayNearTheirRunsShare` and `deletedEventsFillOnlyTheirRunsShareThoughItsReadoutResends`.
