# 4. A rolled-back disk lost saved fragments if the other holder was 60 s late

Status: fixed

**Found** by a model that listed the known limits, and shown on real processes by the record tester, a model.

**How it showed.** Nodes 0 and 2 saved fragments while node 1 was down. Node 0 came back on a copy of its folder, and node 2 came back late.
After 60 s a scan succeeded with 240 of 720 saved fragments, and a saved key took a second value.

**Cause.** A restarted replica gave a witness up after 60 s of silence. Silence says nothing about what a disk holds.

**Fix.** No timer gives a witness up: only an operator does, or the witness itself, by saying that it distrusts its disk. A replica reports whom it
awaits, and the status and the alert `EvbufNodeAwaited` give the node and the command. So that a plain restart needs no operator, a marker on tmpfs shows that a
file is the one last written ([bug 7](07-restart-beside-a-dead-node.md)). The timer had other work, which needed rules of its own:

| It ended the wait for | Now |
|---|---|
| The dead founder of a group laid out long after a reboot | The node asks the controller how many groups there are. Later ones need no wait |
| A voter whose removal had committed, unknown to any disk's commit index | The map's membership stands for the commit |
| A learner that had discarded an earlier replica | Its answer counts if its map has no newer membership |
| A witness that answered and then died, or has diverged | The status names it |

**Designs that failed on paper.** A stamp in the file against its ctime passes after a second restart, a folder that is renamed back, and a volume's
rollback. A marker with only the sequence passes for the original once a copy has run in its place, so it holds the start's salt too. A marker written
as soon as a wait is over vouches for entries that a kill can still lose, so it waits for their sync.

**Cost.** A reboot beside a dead node, and so a power cut that kills a machine or a disk, stops their groups until someone runs `declare-lost`.
That was 60 s unaided. [Nothing on the disks can avoid it](../../server/rollback.md#why-a-power-cut-can-cost-a-command). The put path gains one store to mapped memory for each sync.

**Tests.** `RestartScenarioTest.witnessIsWaitedForHoweverLateItIs` and `aSecondRestartDoesNotEndTheWait`, `RestartWaitTest`, `MarkerTest`, `MaintenanceIT`, and two
planted bugs: a timer, and a marker that always vouches. Seeds now also keep all witnesses away for up to 130 s, and restore a disk without a reboot.
