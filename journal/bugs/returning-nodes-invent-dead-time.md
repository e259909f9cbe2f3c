# Nodes that return with an old map add stopped time to a new run

Status: fixed

**Found by** the tester of the operator's tools, a model. 0.13.0 has it too.

**How it showed.** Two nodes of seven died, and the operator opened a new run and closed the old one. When they returned, the new run's summary gained 0.3 to 0.9 s of stopped time, though no client had seen the signal.

**Cause.** By their map the old run was open, and had stopped groups. Busy time is one clock that all nodes share, so theirs counted.

**Fix.** A node whose neighbour has a newer map is in doubt about a stop, like one that reaches few nodes. It counts none unless a client believes it, and clients ask another node first.

**Wrong guesses.** The first scenario passed without the fix, as the map came within a tick. The first fix looked at the maps as time was counted, a tick after the signal had been worked out.

**Test.** `WholeOutageScenarioTest.nodesThatReturnWithAnOldMapStopNoNewRun`.
