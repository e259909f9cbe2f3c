# A range got two holders if a judge lost a ruling

Status: fixed

**Found by** a tester, a model, on seven real nodes.

**How it showed.** Two of a referee's disks had a ruling. One was rolled back, and the other was declared lost. With the stand-in stopped, ten other values for saved keys got `SAVED`, and ten events had two claims at once.
The simulator showed the same for a referee or a stand-in that loses a HOME.

**Cause.** A judge was silenced by a salvage, but giving a witness up loses rulings too. The judge then ruled on the range again, the other way.

**Fix.** After a give-up, a group says nothing as a referee, and makes no new AWAY as a stand-in, in the runs that were open. It logs which those are (`Doubts`) once its map shows the witness replaced, since the rollback may have taken a run's opening too. Until then it doubts every run.

**What was rejected.** The first idea was to silence the judge wholly, as after a salvage. But a power cut that kills one node ends in a give-up in all its groups, and every slot with both judges among them would refuse puts for the rest of the run.
A stand-in can safely rule HOME, since a lost AWAY takes its guests with it. Having the controller note each group's era as a run opens would have made every run's record differ, in time.

**Cost.** For the rest of those runs, the two slots that such a group judges can't send new ranges to their stand-ins. The slot that it referees needs its stand-in up.

**Tests.** `ForgottenRulingScenarioTest`. [A ruling that comes back](replaced-ruling-comes-back.md) is a bug of its own.
