# The history lost a readout's name, and blamed its own server for an outage

Status: fixed

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** After a readout's restart its episode named only the subdetector. A dead readout of a run with one subdetector had no episode. An outage's dead time went to a row that said that the page's server was down.

**Cause.** Readouts were not among the subjects of a finding, so a weightier text replaced the one with the name. Silence was judged only by half-built events. The slow first answer after an outage passed for a gap in the watch.

**Fix.** Silent readouts are subjects, and a finding by themselves in such a run. After an unanswered poll, the next may take a minute.

**Tests.** `LiveStagesTest`, and `ConditionHistoryTest.aSlowFirstAnswerAfterAnOutageIsNoGapInTheWatch`.
