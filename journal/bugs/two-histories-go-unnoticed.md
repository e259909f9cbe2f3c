# After a machine is restored with its memory, some second histories overwrite the first unnoticed

Status: open

Harm: loss

Meanwhile: Never resume a node's machine from a snapshot of its memory. Boot it from the snapshot's disk instead.

**Found by** a fixer, a model, as the rest of [another bug](snapshot-overwrites-the-intact-holder.md).

**How it shows.** The returning holder takes the second history, and nothing reports it. The simulator shows that once the group has had over eight elections since the fork.
By reasoning, it also happens if both histories used the same term, as when the restored machine resumes as the owner. The owner may then crash on the holder's acknowledgement. And a last entry whose commit the holder never learnt is dropped.

**Cause.** Logs are compared by indexes and terms, and remember only their latest changes of term.

**Not tried.** A running hash of each log, kept at the last position that each absent member acknowledged.

**Test.** `MachineSnapshotScenarioTest.soItDoesAfterManyElections` is expected to fail.

**On real processes.** The tester of the core's fixes, a model, restarted one node between the snapshot and the puts. With the holder back, 16 of 24 saved fragments read as absent, and none in the control. In two more runs the status named the stale node as the one with more data.
