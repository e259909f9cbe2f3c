# After a machine's snapshot is restored, the intact holder is overwritten unnoticed

Status: fixed

**Found by** a model that audited the journal, and shown on real processes by another.

**How it showed.** A [restored machine went on](snapshot-with-memory-forks-a-group.md) with a node that had been away. When the only holder of 300 saved fragments returned, it took their state and dropped its own. The status called all nodes `ok`.
In the simulator it could also crash the new owner, by acknowledging more than that had.

**Cause.** A replica compared logs only with a leader of another era, and a node that doesn't know of its rollback begins none. A replaced node also freed its replica if the new membership's index was below its own commit.

**Fix.** Logs remember their last eight changes of term as well. A replica follows a new leader only once it has seen that leader's log continue its committed one.
As a rule the vote request or the first append shows that, so a failover takes no longer. Otherwise it compares.
A diverged replica keeps telling the voters, and none of them leads while it hears that. So both sides keep their data, calls are refused, and the status names the node.

**Cost.** A group with two histories is down until an operator stops one side. A checkpoint takes up to 224 more bytes for each group. That rule missed many forks, and [has been replaced](two-histories-go-unnoticed.md).

**Test.** `MachineSnapshotScenarioTest`.
