# `inspect` says INTACT of a rotten, saved fragment

Status: fixed

**Found by** the power tester, a model.

**How it showed.** A bit flipped in a group's last put before a kill. `inspect` exited with 0, and a read got `DAMAGED`.

**Cause.** An entry's commit is recorded only in the next, and `inspect` checked only applied events.

**Fix.** It takes in the unapplied puts, as a dump does.

**Cost.** Its counts may include a put that never committed.

**Test.** `RescueScenarioTest.anInspectionFindsRotInTheLastPut`.
