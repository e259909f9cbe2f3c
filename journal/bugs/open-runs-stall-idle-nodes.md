# Some 1,700 open runs without events stopped an idle cluster

Status: fixed

**Found by** the operator's tester, a model. It is another case of [bug 48](48-turns-without-bound.md).

**How it showed.** With `--groups-per-node 32`, idle nodes took 80 to 90% of a core and fell silent. No put was saved, and `run close` failed.

**Cause.** Every open run is in every group, and each tick went through all of them several times, for each of a node's 96 replicas.

**Fix.** `ActiveRuns` keeps the runs that are in use apart, and the sum of what the others take. With 2,000 open runs the same nodes take 12 to 30% of a core, and save every put.

**Rejected.** A lower limit on open runs for such clusters, which would promise less. Counters that each step keeps up to date: one missed place would falsify the accounts of space for good, while this list is made anew at each change.

Runs that do have events are [another bug](runs-with-events-slow-every-tick.md).

**Tests.** `ActiveRunsTest`.
