# A shared farm filters a stuck run's whole backlog in vain before it reaches another run

Status: open

Harm: stall

Meanwhile: Hold the stuck run's first stage too, or give the other run a `--head-start`. Nothing is lost.

**Found by** a reviewer of 0.13.0's faults, a model. It is what [the fix](stuck-results-stop-other-runs.md) for the complete stop left.

**How it shows.** A run with a held second stage had 12,000 small events waiting, and another run then filled the buffer. Four workers took any run, passed the first one's events on with results of 200 bytes, and gave back those that got `FULL`. On three nodes of 0.16.0, the other run drained after 14 and 18 s on three cores, and 27 s on one, with 15,800 to 18,200 verdicts refused. Without results it took 3 s. On a crowded machine it has taken over a minute. The wait grows with the backlog and with the filter's time, so a real farm could stand for much longer.

**Cause.** Each event gets two turns before it is [set aside](../decisions/room-for-results.md#the-rules-in-full), however many of its run's have just been refused.

**What was weighed.** Passing the whole run by [was tried](head-start-yields-without-room-for-results.md), and held up its deletes. `HEAD_START` promises each event those turns, so a fix must change that promise, for instance to let a stage whose verdicts are being refused have only a part of the claims.

**Test.** `StuckRunsScenarioTest.aStuckRunsBacklogDoesNotDecideHowLongAnotherRunWaits` is expected to fail.
