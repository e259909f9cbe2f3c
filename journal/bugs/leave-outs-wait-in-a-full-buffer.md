# Many leave-outs wait in a full buffer, and hold up their run's changes

Status: open

**Found by** the tester of the membership fixes, a model. It is the price of [an earlier fix](run-control-wedges-a-full-buffer.md).

**How it shows.** Half-built events filled three small nodes with 32 groups each, and `--full-after` was an hour. Leaving 1,020 subdetectors out, which would have freed them, ended in `UNKNOWN`.
So did a `run change` after it. No data is at stake. The orders take effect once there is room, which `--full-after` should make. With the default of 8 groups they passed at once.
Seen once: a put to a new run got `NO_MAJORITY`, not `FULL`, and after a close the events' claims had no `left_out`.

**Cause.** Every replica stores each leave-out, so beyond 4 KB an owner delays them until its replicas have room. A run's config has one revision, so a later change waits behind them.

**Why it stays.** Without the delay, such orders stopped claims for good, which is worse. No fix has been tried. One would store leave-outs as ranges, or give a run's settings a revision of their own.

**Test.** `RunsInAFullBufferScenarioTest.aRunWhoseLeaveOutsWaitTakesAnotherChange`, which is expected to fail.
