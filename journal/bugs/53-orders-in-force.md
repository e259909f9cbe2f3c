# 53. An acknowledged order was not yet in force

Status: fixed

**Found by** the events tester, the tester who kept a record of calls, and one who followed up leads, all models.

**How it showed.** After `put-back` had answered, later events still went on as `LEFT_OUT`, and the subdetector's fragments got `EVENT_CLOSED`:
6 of 20 times in a healthy cluster, and without end in groups that were split from the controller. After `run change`, events with time left were marked `TIMED_OUT`.

**Cause.** The answer came when the controller had committed the change. Each group learns it later, from its owner's copy of the map.

**Fix.** The client then asks every group of the run (`ConfirmRevision`). The owner answers once it has applied that revision and committed one more entry,
since what its timers proposed under the old settings may follow the change in the log. A group that doesn't answer by the deadline makes the call `UNKNOWN`.
An owner that had no room to log a change now tries again; it used to wait for the next version of the map.

**Not taken.** Waiting at the controller for the groups' reports, as a close does. Each report would list a revision for every run in every group, 2,048 runs at the limit.

**Cost.** An order takes one more call and one or two commits in each group, in parallel. While a group of the run is stopped, it ends in `UNKNOWN`, though it holds in all the others.

**Tests.** `OrderScenarioTest`: `aPutBackIsInDoubtWhileAGroupServesWithoutTheController` and `aPutBackWaitsForAnOwnerThatHearsOfItLate`.
