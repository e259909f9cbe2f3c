# Events timed out while their salvaged group refused their fragments

Status: fixed

**Found by** a developer, a model, by reading the code.

**How it showed.** A salvaged group refuses puts until another node has copied it. In a run with `--incomplete-after`, its half-built events were marked meanwhile. The fragments that readouts had resent all through the outage then got `EVENT_CLOSED`.

**Cause.** Timeouts leave out the time without an owner. An heir is an owner, though no fragment can get in.

**Fix.** While the group refuses puts for lack of copies, its owner starts every wait for a fragment again (`Deadlines`). That covers both timeouts and a leave-out's wait. Leases go on, since workers are served.

My first fix missed a change of owner just after the refusals end, as the log doesn't have them. So a new owner starts the waits again too, while the group holds events of a run that was open at the salvage.

Once one of the group's nodes is 85% full, the timeouts run as they do in any full buffer, where they mark refused events by design. The missing copies may need that room, so a wait there might never end.

**Cost.** Events whose readouts are really dead are marked later, by as long as the copy takes and one timeout. Until such runs are gone, each change of the group's owner delays them by up to one timeout more. So none times out while owners change more often than that.

**Test.** `UncopiedHeirScenarioTest`.
