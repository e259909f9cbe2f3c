# How the simulator judges, and how it plants bugs

**Judging.** A general linearizability search would be slow, and its failures hard to read. Keys are
write-once and tokens order an event's claims, so each answer can be held against the history at once,
with no search. The checker knows only what clients sent and got back. The price is that it must
excuse what a client can't see, such as a call in doubt or a shortened retry window.

**Internal checks** were added where clients would notice a bug only after two more faults. Counting a
half-filled replica loses nothing until the whole ones are lost too, so the wire is checked instead: a
commit needs acknowledgements from whole replicas. Replicas' digests are compared at equal indexes.

**Faults.** Each seed draws its own subset of the kinds, because all kinds at once mostly keep the
cluster down. Elections and state transfers last milliseconds, so some faults are set off by their
messages, and crashes wait for a sync. Letting faults start while the cluster forms found two bugs
in the first 3,000 seeds.

**Planted bugs.** Switches in the server were ruled out. Lying fakes can plant an early
acknowledgement, and not a skipped token check. Rewriting source text breaks with every reformatting.
Javassist puts a line at the start of a named method in a private class loader, and a rename fails the
test loudly. Only the simulator's own checks count as a catch: a patch that merely makes the server
throw doesn't.

An eighth bug, deaf witnesses alone, took 1,718 seeds to catch, because a rolled-back voter does harm
only if a second fault follows. A scenario covers it instead.

## A seed's steps, faults and checks, as of 0.12.0

    tools/simulate 1 --nodes 1000 --groups-per-node 1   # one large cluster; needs a few GB of heap

A seed draws 3 to 9 nodes, 1, 3 or 5 replicas, and disks that fill within a few hundred events. Windows, credit and link buffers
shrink with the disks. Then it goes through these steps:

1. For 3 to 30 simulated seconds, good and bad clients of every role run under faults. Workers read an event before they finish it.
   Some seeds are idle for minutes first, or in between.
2. The faults end. In half the seeds a minority of every group stays down, or half dead. For some of the half dead, the buffer is filled first. If a node that was rebooted or lost part of its disk then waits for
   one that is gone for good, an operator declares that one lost, as the status says.
3. In a quarter of the seeds the load goes on. Every group must take puts, make its late copies, finish its events and get all its members.
4. The load stops. Every saved event must finish, each ledger must add up, and a new run must take writes.
5. If all nodes are up or return now, all copies and the space must come back.
6. In a tenth of those seeds one subdetector then fills the buffer, and the others come late. It must never stop, and every event must end whole.

Late copies get 60 simulated seconds, and every other demand 120.

| Where | Faults |
|---|---|
| Network | Delays, resets, and full, partial and one-way partitions; a node that no client reaches. Between nodes, also lost, repeated and reordered frames |
| Processes | Kills, power cuts, crashes during recovery, slow processors, paused nodes and clients, clocks that drift or jump |
| Disks | Unsynced writes dropped, reordered or torn; slow, stalled and failed syncs; bit rot; damage across the log's end; wiped, lost and older disks, whose witnesses may be cut off for two minutes |
| Half-dead nodes | A hung disk; a one-way cut; a closed port; data links that carry nothing, or nothing large, while heartbeats pass |
| Membership | Joins, drains, and faults while the cluster forms, elects, hands over or transfers a state |

Four things are checked as it runs:

- Each answer, against the [promises](../../docs/promises.md), from what clients sent and got back alone. `DAMAGED` is accepted only around a
  fault, and `FULL` for a delete only around an overload.
- A term has one owner, a node votes once in it, a commit rests on a majority, replicas that applied the same entries have the same
  state, and nothing throws.
- No two groups log a put of one range, and no judge changes its [ruling](../../server/rulings.md). About three seeds in ten have stand-ins, and in half of those groups hear each other's conditions at random.
- Every saved payload would survive the loss of any minority of its voters. `MajorityRule` recovers each disk's synced blocks and
  compares the bytes, at each acknowledgement and after whatever can drop a copy or change the voters. A learner counts only once faults have left no voter
  an intact copy. After a salvage, no disk may give up a copy until the payload is that safe again, or dumped.
- A put that a node has synced, and in whose place its group commits another entry, is resent or can be dumped from that node (`DroppedPutRule`).

| Test | Shows |
|---|---|
| `TrialTest` | 300 seeds pass. The first 1,000 at most reach every path that the server marks as rare but salvage and the cap on rulings. A seed replays byte for byte |
| `*ScenarioTest` | One race or failure each, such as a paused worker across an owner change |
| `CheckerTest`, `RulesTest` | The checker, and the rules that it shares with the benchmark, reject histories that break a promise |
| `EveryCrashTest` | The store survives every order of up to four kills, failed syncs, power cuts and one rotten block. `-Devbuf.moreFaults=1` goes deeper |
| `*ModelTest` | Flow control holds under a load that is charged for CPU. Each model's `main` prints its table |
| `LargeClusterTest` | 200 nodes form, take load and lose a machine of ten nodes |
| `SpaceScenarioTest` | A buffer drains after any mix of wide and narrow runs, half-built backlogs, results and unequal nodes. `-Devbuf.spaceSeeds=N` tries more mixes |
| `PlantedBugTest` | Each planted bug, such as acknowledging before fsync or skipping the token check, fails a seed or a scenario |

Sockets, TLS, files and threads are fakes, so it says nothing about speed. Fragments are at most 15 KB. A seed harms a minority of
the disks at once, or one disk if there is one replica. The loss of a majority, and salvage, have scenarios. `-Devbuf.salvageSeeds=N` gives `RandomSalvageScenarioTest` and `RandomRulingsScenarioTest` more seeds.

## Which test shows which failure, as of 0.12.0

[Failures](../../docs/failures.md) says what should happen. Tests are in `simulator` unless another module is named.

| Failure | Test | Workload |
|---|---|---|
| A node is killed | `leaseOutlivesItsOwner` | `main` |
| A node freezes, loses power or is cut off | `deposedOwnerServesNoStaleRead` | `faults` |
| It stays away | `lostNodesAreReplacedOneAfterAnotherUntilNoFirstCopyIsLeft` | `deep` |
| It comes back | cli's `aRollingRestartAndADrainRefuseNoPut` | |
| It comes back while another is dead | `RestartScenarioTest`, `LostNodeScenarioTest` | |
| Every node loses power | cli's `killingEveryNodeUnderLoadLosesNothing` | `majority` |
| A group loses its majority | `lostMajorityRefusesWritesAndReadsThenRecoversUnaided`, `SalvageScenarioTest`, `SurvivorsScenarioTest`, `SetAsideScenarioTest` | |
| The controller is down | `runGoesOnWhileTheControllerIsDown` | |
| Partitions, and jumping clocks | `TrialTest` | |
| Most clients can't reach a node | `UnreachableOwnerScenarioTest` | |
| Another tenant takes most of a machine | `StarvedNodeScenarioTest` | |
| Links deliver nothing or reach the wrong node, or a disk hangs | `SickNodeScenarioTest` | |
| A node is slow | `SlowNodeScenarioTest`, and the audit's `LAG_NODE` | |
| A disk is emptied | `wipedNodeCannotElectTheReplicaThatMissedAWrite` | `faults` |
| A running node's file is deleted, overwritten or moved | server's `AnchoredFileTest`, testkit's `NodeTest` | |
| A disk is rolled back | `RestartScenarioTest` | `faults` |
| A payload rots | `scrubMendsEachDamagedCopyBeforeTheNextIsLost` | `faults` |
| The log or a checkpoint rots | `TrialTest`, and server's `FuzzTest` | |
| A disk is slow | `TrialTest` | `faults` |
| A write or sync fails | server's `aFailedSyncStopsTheNodeAndAcknowledgesNothing` | |
| Something else fills the disk | server's `aRefusedFirstStartLeavesNothingBehind` | |
| The buffer is full | `SkewedReadoutsScenarioTest`, `StoppedBufferScenarioTest`, `RoomGrantScenarioTest` | `full` |
| Puts come too fast | | `overload` |
| A worker pauses or dies | `workerPausedAcrossAnOwnerChangeIsRejectedInEveryWay` | |
| An event kills workers | `deadlyEventGoesToQuarantineWithoutItsBatch` | |
