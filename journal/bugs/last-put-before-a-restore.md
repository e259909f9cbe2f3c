# After a machine is restored with its memory, the last puts that a crashed node saved can vanish unreported

Status: open

Harm: loss

Meanwhile: Never resume a node's machine from a snapshot of its memory. Boot it from the snapshot's disk instead.

**Found by** a fixer, a model, while [replacing the comparison of logs](two-histories-go-unnoticed.md).

**How it shows.** A and C save a put, and C crashes within 200 ms, before its disk records the commit. A is put back to a snapshot with its memory, and goes on with B.
If C had committed anything else since the snapshot, it reports two histories, and keeps that put too. If not, it drops the put and follows.

**Cause.** To C this is an entry that an owner sent and then lost in a crash, before anyone was told of it. Every failover can leave those, and they must be dropped without an operator.

**Any fix takes a second round of syncs.** Say C is the owner. If it answers after one round, its disk is the same whether A synced the put and was restored, or never got it.
A and B are the same in both cases too, and the second is any owner's crash. So C must sync something after it has heard from A, or else keep every entry that a failover drops.

**What was tried.** That round was built, as commit `a2717860`. An owner held back each answer to a put or a verdict until a later entry, whose head has the commit, had committed too. It added an empty entry if none came. The test below then passed.

| Three runs of `steady.json`, in turn | Before | With the second round |
|---|---|---|
| Put wait p50, ms | 5.1, 4.4, 4.8 | 8.1, 9.0, 8.2 |
| Put wait p99, ms | 10.3, 9.1, 9.7 | 15.9, 17.5, 15.9 |
| Server CPU, ms an event | 1.78, 1.57, 1.71 | 1.60, 1.61, 1.60 |

That price would have been paid. But the round brought back [a worse bug](kill-stalls-seven-starved-nodes.md): after one kill among seven slow nodes, puts went unsaved for 9.8 s and 19.3 s in two cases of `LateRulingsScenarioTest`, which allows 5 s.
Disks that take up to 200 ms also raised `OVERLOADED`. One kill is far likelier than a restored machine beside two absent nodes, and a readout that can't put loses its data too. So it was not kept.
It would not have ended the cases below either, and the group would still have served without the put until C returned.

**Rejected** on paper. Putting dropped fragments again fails once their event is finished, as nothing is left to compare them with. Noting the commit in the marker costs no sync, but a power cut clears it.
Skipping the round on slow nodes leaves the loss there.

By reasoning, a fork also passes where the group's record of C has run out. No test shows these:

- C crashed in the 25 ms between its return and its roll call.
- A resumed as the owner, and the first history is under a second long. The digests of that second are then lost, since the next owner restarted from a checkpoint made in it, or four more nodes left the group.
- The group has had 64 other nodes since C left.

**Test.** `TwoHistoriesScenarioTest.theHolderNeverLearntOfItsLastCommit` is expected to fail.
