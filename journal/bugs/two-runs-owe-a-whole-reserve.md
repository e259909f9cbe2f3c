# The untaken results of one or two runs stopped every other run's in a full buffer

Status: fixed

**Found by** reasoning, and then by the simulator: seed 336, at `636ccb28`, with no half-built event.

**How it showed.** Two runs gave results to a stage that was not held, and had no workers. Once the buffer was full, a third run's results found no room for good. One run was enough if it had been alone in its group.

**Cause.** A group had one reserve for each stage, of two results, which all its runs shared.

**Fix.** The reserve has a part for each run that has events in the group (`ResultRoom.unlentBytes`). A run's first event there pays for it, as an event does for its index: in the owner's room for the put or grant, and in each follower's count of its log.
There are at most eight parts. More stuck runs than that are [still open](stuck-runs-can-owe-a-whole-reserve.md).

**Rejected,** on paper. Paying as a run opens would take room for idle runs. And a full buffer could then not take the new run whose events a late readout must put first.

**Cost.** From the third to the eighth run with events in a group, 36 KB of disk for each stage and replica. That is at most 5M a stage on a node of 24 groups. One or two runs take what they did. A full file of an earlier version may grow by that as it opens.

**Test.** `StuckRunsScenarioTest.theLastReserveHasRoomForTheFirstResultsOfEightRuns`.
