# Keeping the puts that a replica drops

## The problem

A and C save a put, and C crashes before its disk records the commit. A is put back to a snapshot with its memory, and goes on with B. To C this looks like any failover's leftover, [so it dropped the only copy](../bugs/last-put-before-a-restore.md).

Say C is the owner. If it answers after one round, its disk is the same whether A synced the put and was restored, or never got it. A and B are the same in both cases too.
So C must sync something after it has heard from A, or else keep what failovers drop.

## The options

| Option | Verdict |
|---|---|
| A second round of syncs | Built, as commit `a2717860`, and not kept. See below |
| Put dropped fragments again | It fails once their event is finished, and it would save puts that were never answered |
| Note the commit in the marker | It costs no sync, but a power cut clears it |
| Ask the group, and drop whatever is finished | It keeps the loss. In the simulator a resent put, a lost one whose event timed out, and a lost one that got another value all showed as finished |
| Keep each, unless the group shows the same | Chosen. Puts pay nothing |

With the second round, an owner held back each answer until a later entry, whose head has the commit, had committed too.

| Three runs of `steady.json`, in turn | Before | With the second round |
|---|---|---|
| Put wait p50, ms | 5.1, 4.4, 4.8 | 8.1, 9.0, 8.2 |
| Put wait p99, ms | 10.3, 9.1, 9.7 | 15.9, 17.5, 15.9 |
| Server CPU, ms an event | 1.78, 1.57, 1.71 | 1.60, 1.61, 1.60 |

That price would have been paid. But the round brought back [a worse bug](../bugs/kill-stalls-seven-starved-nodes.md): after one kill among seven slow nodes, puts went unsaved for 9.8 s and 19.3 s, where 5 s are allowed.

## The finer rules

- **The list is the node's,** not a replica's, since a replaced node discards its replicas. An entry stays where it lies, and is copied forward like an unapplied one. The manifest has its place and what is known of each row.
- **The question is the entry's own command.** The owner judges it as it would a resend, so there is one rule for what is the same.
- **What the group has once settled stands.** Otherwise a conflict would pass for a finished event five minutes later. An absent fragment is asked about for good, so a late resend ends the warning.
- **A live owner's own entries raise no warning,** unless a later term's entry follows them. It knows that it answered none. Without this, every readout that is cut off with its owner and gives up would cost a dump.
- **A lost keep warns only once its event is deleted.** Until then the event is just filtered again.
- **Among those that warn, the newest go first.** The plan was to free the oldest, but the start of a dropped tail is what may have been answered.
- **An 80th of the file is as large as the last reserve,** so puts that took it could wedge a full buffer. The first rule freed nearly all that was kept whenever the node got to that reserve, which would cost a real loss its only copy in any full buffer. Now what was kept while the reserve was whole stays, as the node is then just that much smaller.
- **For its first 10 s an entry is outside the bound.** A cut-off owner's tail can be larger than an 80th of a small file, and is as a rule resent.
- **A drain counts what is undecided too.** At first it went by the warning, which waits 10 s for resends. A node that was started to be drained, as the drain itself advises, then passed for empty with 40 fragments that its groups lacked.
- **A damaged entry is freed and counted.** It would pin its segment for good, and no promise to a peer rests on it.

## What it costs

Nobody can tell an unanswered put from a lost one. So a warning, and a stop of that node for a dump, follows in two cases without any restore:

- A node crashes with a put that only it has synced, and no resend of it is saved.
- It returns after the retry window, and the run has had an incomplete event in that group.

In 400 seeds of the simulator, whose clients often give up, 130 dropped 1,230 puts and keeps. At their ends, 54 still kept or counted some, and 13 warned.
On three real nodes at 1,200 fragments a second, with readouts that resend, three plain kills dropped nothing. In three more rounds two nodes were frozen before all were killed. That dropped 240 and 192 fragments in two of them, and all were freed without a warning.

## The echo

`RollbackDetector` compared sequences only across boots, since within one a lower sequence may just be a late packet. But the node itself knows that its own never falls. So each packet tells its receiver the highest that was heard from this boot. That is 8 bytes, and can raise no false alarm.
Clocks can't tell a restore from a pause, and generation ids need the hypervisor. [What it misses](../bugs/snapshot-with-memory-forks-a-group.md) is a limit.

It ran only in the simulator, since nothing here can resume a process from a snapshot. `TwoHistoriesScenarioTest`'s older cases now have the echo removed, as it would stop the resumed machine before the digests are compared.

## Where the roll calls can't tell

The plan was to set a replica aside wherever the group's record of it has run out. Those cases were thought rare, so they were counted first, in the same 400 seeds. None of those restores a machine with its memory.

| | In all | The record can't tell | Of those, the trail is too short |
|---|---|---|---|
| A state replaces a replica's | 647 | 164 | 161 |
| An owner lets a replica go | 944 | 78 | 76 |

Of the 164, 14 had events that the new state no longer listed, and would have been set aside. So would each of the 78 that held an event. That is an operator's work after ordinary failovers, so it was not built.

Instead a replica compares its committed fragments with a state before it takes that. One that the state lacks or has another value for proves a second history, and nothing else counts. That catches a holder that crashed just after its return, [but not every fork](../bugs/fork-outlasts-its-evidence.md). The rest were [closed later](telling-histories-apart.md#closing-the-gaps).
