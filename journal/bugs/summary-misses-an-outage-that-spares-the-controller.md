# A run's summary misses an outage of most nodes if the controller's own nodes outlive it

Status: fixed

**Found by** a developer, a model, as what [an earlier fix](summary-omits-a-lost-majority.md) left.

**How it showed.** With 13 of 16 nodes dead for a minute, and no client on the signal, the summary counted only the last seconds as stopped.

**Cause.** The survivors may only be cut off, so they count nothing. The controller looked for a gap only since its last save, and went on saving meanwhile.

**Fix.** It looks for one since the last save at which it was in no doubt, once the doubt is over. By then it has the uptime of those that were out of reach. A run that ended or began meanwhile gets its own part.

**Wrong guess.** A run that is opened in such an outage was expected to share it. It takes only the groups that serve, and rightly has no stopped time.

**Cost.** None found.

**Tests.** `WholeOutageScenarioTest.oneThatTheControllersNodesOutliveCountsToo` failed before. `itCountsForARunThatIsClosedMeanwhileAndNotForTheNext` covers the parts.
