# The independent audit

The benchmark's checker and the simulator were written beside the server, and could share its blind spots. The audit was
written from the requirements, the design and the manual, and sees only what clients see.

## Choices

- **Rules for each event, not a search for a linearization.** Events are independent and tokens order their claims, so
  comparing times is enough. A 30-minute record is checked in seconds.
- **Partitions without root.** A proxy must know who dialled it. Looking each socket up in `/proc` is slow, and reading the
  handshake would tie the audit to the wire format. Instead each node's hosts file gives `localhost` its own address.
- **Faults end on a condition, not a time,** so a starved machine makes the test slower (67 s on a busy 32 cores, 231 s
  on two shared ones), not wrong.

## Findings

No run lost or changed a fragment, gave an event to two workers, accepted a stale token, stalled, or stopped a node. That
covers 9 seeds of about 70 s, 8 harsh ones of 2 to 3 minutes, on 3, 4 and 5 nodes, and the soaks below.

| Seen | Cause | Done |
|---|---|---|
| `FINISHED` for an event that never came | An emptied run keeps only its lowest and highest event | Kept, as `RUN_CLOSED` would be false for the others. The advice and the promises now say so, and the rule allows it. |
| `FULL` for a stored fragment just after an outage, on two cores | The client blamed its queue when an owner came too late for the send | Fixed; `PutRefusalTest` reproduces it |
| The same answer, found by reading on | An owner without credit refused a whole batch, retries included | Fixed; see `BurstTest` |
| The same answer once more, at the deadline, with a full buffer and a frozen node (`--seeds 7`) | The client blamed its queue in three more ways; see below | Fixed; `PutRefusalTest` reproduces each |
| One repeated delete was stale 2.5 s into a window of 3 s, in the soak | The cap on memory was applied too early, and to the wrong events; see below | Fixed; see `RetryWindowTest` |
| Node 0's resident memory grew by 17% in the soak | Buffers that were bounded in number, not in bytes; see below | Fixed |

The records of the first two hold no server state, so their causes are inferred: each fits its record, and has a test
that fails without the fix. No rule of the audit was changed for these three.

### `FULL` at the deadline

The put was a rival of a value saved 12 s earlier. An owner answers that from its index, whatever its space, so no
owner had looked at it. Nothing was lost, and "not stored by this call" was true. But `RETRY` promises `CONFLICT`,
and the stated limit didn't cover a client that was nearly idle. The client gave `FULL` when:

- a small batch was held back to grow behind two unanswered ones, which counted as a full window;
- those two were only resting until the owner had credit, so the retry waited for nothing;
- the owner was last busy, or silent for under a second, which under a deadline of a second is any frozen owner.

Now only sends in flight hold a batch back, and a deadline gives `FULL` only if the owner has answered a put in the
second half of the wait. `NO_MAJORITY` for every unsent put was rejected: it would hide real overload from readouts.

### The short retry window

Each group was trimmed at an even share of its node's cap, and a repair makes the shares smaller. Worse, trimming took
the same fraction from every run, rounded up, so a run whose events were seconds old paid for one whose events were
minutes old. Now a node asks for shares only while its total is over, and a group forgets its oldest first. The request
travels with the node's vitals: were only the owner's total to count, a follower would have no bound.

A new owner or a new replica was not at fault. It times a window from when it applied or loaded the delete, which is later.

## The first soak

Five nodes of 128M for 30 minutes, on a heavily loaded machine, before any of the fixes, and before the audit had `CLOG`,
`DRAIN` and its harsh variants: 328 faults, 154 runs, 931,000 puts saved (5.2 GB with retries, some 35 times what the
buffer holds), 289,000 claims and 149,000 reads. **It failed**, on the last two rows above, and on 436 answers under the
rule that the first row changed (the three that were printed were of that kind).

| Gauge | First half's peak | Last quarter's median |
|---|---|---|
| Disk, every node | 128 MiB | 128 MiB |
| Open files, by node | 86 to 100 | 85 to 86 |
| Resident memory, nodes that were restarted | 227 to 266 MiB | 168 to 183 MiB |
| Resident memory, node 0, never restarted | 248 MiB | 290 MiB, also its peak |

In a second, short soak, node 0's live heap was 27, 30, 36 and 38 MB after one to four minutes. Nearly all of the rise
was in byte arrays whose number stayed the same.

Heap dumps named them. After four minutes the reader's spare buffers held 14 MiB, on their way to 32: there were eight, and
each grew to the largest read that it met. They now hold 8 MiB together. Each replica's hasher also kept up to twice its
largest value: only 1.2 MiB in all here, but over 100 MiB with the largest fragments. It now hashes in pieces of 16 KiB. The
checkpoint's scratch buffer was innocent, at 256 KiB.

## The second soak

`testing/audit/run --soak --nodes 5 --seconds 1380`, with all the fixes above, on the same loaded machine: 218 faults, 131 runs,
713,000 puts saved (10 GB with retries), 229,000 claims and 121,000 reads. **It passed**, at the first try. It had `CLOG`,
`DRAIN` and the harsh variants, but at 23 minutes it was shorter than the first, so the two don't compare directly.

| Gauge | First half's peak | Last quarter's median |
|---|---|---|
| Disk, every node | 128 MiB | 128 MiB |
| Open files, by node | 87 to 97 | 85 to 88 |
| Resident memory, nodes that were restarted | 227 to 261 MiB | 181 to 192 MiB |
| Resident memory, node 0, never restarted | 238 MiB | 239 MiB; its peak was 242 |

Node 0's resident heap rose for 13 minutes, to 81 MiB, and stayed there for the last 10. Nothing longer has been run.
`testing/audit/run --seeds 7` also passed, once. That says little, as a seed doesn't fix the timing: the tests are the evidence.

## Repeated after the fixes

At 0001372, seeds 23, 24 and 25 on 3, 4 and 5 nodes each kept every promise, through the Java client and the gateway.

## Overload, slow disks and the new put path

Version 0.3.0 lets puts wait in a lobby, lends the log's memory to sockets on a second thread, writes checkpoints in slices and closes runs
in steps. The audit's 200 small events a second were not made to reach any of that. So it gained `--overload`, `--capacity` and four faults.
Counting the server's rare paths with a throwaway agent showed that they do. Two overloaded runs of about three minutes had 135,000 puts that
waited, 5,600 events saved ahead of a checkpoint's slice and 970 reads of entries from disk; a run with `KILL_IN_CLOSE` marked in 28 steps.

- **Slow disks come from `strace`,** which delays a running node's calls. A cgroup or a device-mapper target would need root and change the machine.
- **A retry may get `FULL` while floods run,** as the limits say. The rule is unchanged at all other times, and was written so before the first run.

Between `789ddfc` and `9d65074` these kept every promise: the basic faults on 3 and 5 nodes, two seeds each; the new faults, also on a real
disk; and six overloaded runs on nodes of 128M to 4G, one of them with TLS patched into every link.
[The long checks](long-checks.md#the-audit) have the runs of that code, with the first 30-minute soak to pass. No run lost or changed a fragment, gave an event to two workers or
accepted a stale token. These failed, and no rule or workload was changed for them:

| Seen | Cause | Done |
|---|---|---|
| A drain didn't end in 90 s of overload (seed 43) | Every other node was 95 to 100% full, and replicas go only to nodes under 85%. In the code the same test gates the repair of a dead node, and no page said so | Stated as a limit. Making room would mean refusing puts, which loses data for certain |
| `FINISHED` 47 to 54 s into a window of 60 s, in three overloaded runs on 128M | Such a node remembers about 22,000 deleted events. In the one run that logged it, every violation fell while a node was over that cap. Ten minutes on 512M, at half the rate, had none | Nothing: it is a stated limit, which the rule doesn't model |
| A node's memory rose from 209 to 230 MiB in an overloaded soak of 160 s | Too short to warm up: in both soaks of ten minutes it levelled off | Nothing |

After a flood, service sometimes took 14 to 31 s to return. In the run that we looked into, the buffer was simply full: workers take the oldest
first, and 40,000 tiny events stood before the large ones.

### A planted bug that the audit missed

With `Memory.lent()` always false, the ring overwrites entries that a socket has yet to send. An overloaded audit of 80 s
passed all the same: a follower checks each entry, drops the link and gets the entry again. No test of the store lent memory either. `SegmentsTest`
now does, and the audit fails when a node logs damage that nobody caused. It caught the planted bug in 9 s.

### Changes to existing checks since `f136e43`

| Change | Weaker? |
|---|---|
| `younger_than_oldest_ms` leaves out events whose first claim was lost | Yes. The reason holds, but the figure doesn't compare with earlier ones |
| Test JVMs run without the optimising compiler | A little. The nodes of the audit, and of the benchmark outside the tests, still use it |
| `BurstTest`'s retry behind waiting puts moved to `LobbyTest` | In time only: the same answers, after 300 ms instead of at once |
| `PutTest` was split, and expects 7 to 9 messages instead of 10 to 12 | No. No other assertion changed, and the count follows the beat of 3 ms |
| The benchmark's checker measures the clock error instead of assuming 100 ms | No. It excuses only what the clocks can explain |
| `PlantedBugTest`'s early free followed the new free list | No, but the segment now rested first, and 1 seed of 150 caught it instead of 17. It is reused at once again, and 20 do |
| `SimLink` pauses; `ArchitectureTest` and `StoredDataTest` check more | No |

## Lag, loans and held batches

A slow node now lends its groups, and a client holds a small batch while answers are slow. The audit's links were either prompt
or cut, so it gained `LAG_NODE` and `LAG_CLIENTS`. Its test takes about 4 s longer.

- **A loan is read from the lender's log,** the only place that shows one. The next fault follows within 16 ms to 2 s, so some hit the handover.
- **A lag without a loan is no violation.** Lending is no promise, and a node may own nothing or have only followers that own enough.
- **Batches are held.** A throwaway counter in the Java client passed 400 in a minute of `LAG_CLIENTS`.

| Commit | `testing/audit/run` with | Lags with a loan | Result |
|---|---|---|---|
| `1924346` | `--seeds 1,2 --nodes 3 --faults LAG_NODE,LAG_CLIENTS,KILL_ALL --seconds 150` | 9 of 10 | Passed |
| `1924346` | `--seeds 3,4 --nodes 5 --faults LAG_NODE --seconds 150` | 25 of 27 | Passed |
| `1924346` | `--seeds 11,12 --nodes 5 --seconds 200` | 3 of 3 | Passed |
| `1924346` | `--seeds 13,14 --nodes 3 --seconds 150` | 4 of 4 | Passed |
| `1924346` | `--seeds 21 --nodes 5 --overload --capacity 1G --faults LAG_NODE,PAUSE,KILL_ALL,LAG_CLIENTS --seconds 200` | 0 of 2 | **Failed** |
| `1924346` | The same with `--seeds 22 --nodes 3 --capacity 4G`, where no node can be drained | 1 of 5 | Passed |
| `f024612` | `--seeds 31,32 --nodes 5 --faults LAG_NODE --seconds 150` | 29 of 30 | Passed |
| `f024612` | `--seeds 33,34 --nodes 3 --faults LAG_NODE,LAG_CLIENTS,KILL_ALL --seconds 150` | 7 of 10 | Passed |
| `f024612` | `--seeds 35,36 --nodes 5 --seconds 150` | 3 of 3 | Passed |

In the failed run a drain during a lag didn't end in 90 s. Every node was 99 to 100% full and none had lent a group, so this is the
stated limit of 85%. The audit then stopped with events unfinished, which broke two more rules. Nothing was changed for it.

Loans are rare under `--overload`, probably because a full buffer commits few puts. So they are hardly audited at high rates.

## Decks that aren't sorted

Once nodes have joined, a run's deck is no longer in the order of its groups' numbers. `testing/audit/run` adds no node, so it never meets
such a deck. Three runs of real nodes did, and every answer was right:

- **Three nodes grew to six.** Through the gateway, 1,801 events went into each of one run from before and two from after. All nodes were
  killed, and restarted with a seventh. Range reads, claims, deletes and ledgers were compared with what was put.
- **`evbuf bench --connect`** ran 16,000 events with scanners on that cluster, twice. The second time an eighth node joined, and another was down for 14 s.
- **Three nodes of `f024612` grew to five,** took two runs, and were upgraded one at a time to `670a943`. Those runs kept their sorted decks beside a new one.

| Commit | `testing/audit/run` with | Faults | Result |
|---|---|---|---|
| `670a943` | `--seeds 101,102 --nodes 3 --seconds 200` | 52 | Passed |
| `670a943` | `--seeds 103,104 --nodes 5 --seconds 200` | 32 | Passed |
| `670a943` | `--seeds 105,106 --nodes 5 --faults LAG_NODE,LAG_CLIENTS,DRAIN,WIPE --seconds 200` | 36 | Passed |
| `670a943` | `--seeds 107 --nodes 5 --overload --capacity 1G --faults PAUSE,KILL_ALL,SLOW_DISK --seconds 240` | 15 | Passed |
| `670a943` | The same with `--seeds 108 --nodes 3` | 28 | Passed |
| `914e152` | `--seeds 111 --nodes 5 --seconds 200` | 27 | Passed |
| `914e152` | `--seeds 112 --nodes 6 --faults LAG_NODE,LAG_CLIENTS,DRAIN,WIPE --seconds 200` | 36 | Passed |
| `914e152` | `--seeds 113 --nodes 3 --seconds 200` | 32 | Passed |

Each ran once, on a heavily loaded machine. Of 28 lagging nodes, 27 lent a group.

A throwaway program drove the `Planner` with made-up reports. In 2,000 random states, with extra nodes at forming, joins and returns, it always
settled with the right number of groups. It also counted the most replicas that one node has in a quarter of the deck, where 6 of 24 is even:

| Seen | Cause | Done |
|---|---|---|
| 24 of 24, after 20 outages among 500 nodes | Repair broke ties by the map's order, so each outage gave a node a group at the same place | `11487b1`: 9 after 100 outages |
| At `914e152`, a plan for 100 dead of 1,000 nodes took up to 0.9 s of processor time if the cluster had grown, against 0.06 s before | `% 1` on a `double`, for each seat that is compared | With `Math.floor`, 0.07 s (`2993be1`) |
| Up to 12, against 8 before, if a cluster forms with more nodes than it waited for | The further groups are scattered, not laid out | Nothing |

In the simulator, with three or four of six nodes lagging, keeping only the first of several loans holds a borrower to its limit of 12 groups,
where it had up to 15. That takes 36 to 42 handovers instead of 8 to 15, all within 20 s.

## Slow workers

From `560ea86` until `e2cd624`, an owner held a slow worker's call for up to 24 ms. The audit's workers finish most events at once, and such a call ended the wait of
all others at its node. So the audit gained `--slow-workers`: 70 more workers that hold each event for 16 ms to 1.5 s, a third of the time to
within 256 ms of the lease's end or just past it. The quick workers then rest for 6 s in 8, which builds a backlog. No client had ever called
`prepare`, so in every audit a new one must now do so whenever the groups are probed. No rule was changed.

A throwaway counter in the nodes of `0812778` compared two runs of `--seeds 203 --faults KILL_ONE,PAUSE,ISOLATE,DRAIN,CUT_ONE_WAY --seconds 80`. Both passed.

| | Default | `--slow-workers` |
|---|--:|--:|
| Calls that waited 10 ms or more | 383 of 29,120 | 3,514 of 26,992 |
| Share of a node's time with a call waiting | 3% | 18% |
| Claims that were allowed to wait | 399 | 3,009 |
| Actions that found their owner's term over | 1 | 3 |

The product at `0812778` kept every promise in these runs. Each ran once, on 14 cores that they shared. The first two had no `prepare`.

| `testing/audit/run` with | Faults | Puts saved | Claims | Reads | Stale actions |
|---|--:|--:|--:|--:|--:|
| `--seeds 201 --nodes 3 --seconds 300` | 60 | 162,150 | 50,812 | 26,216 | 8,125 |
| `--seeds 202 --nodes 5 --seconds 300` | 44 | 210,780 | 66,894 | 26,418 | 10,453 |
| `--seeds 204 --nodes 3 --seconds 300 --slow-workers` | 50 | 129,620 | 41,859 | 26,269 | 5,588 |
| `--seeds 205 --nodes 5 --seconds 300 --slow-workers` | 34 | 129,765 | 44,113 | 22,422 | 5,968 |
| `--seeds 206 --nodes 5 --seconds 300 --slow-workers --faults FLOOD_AND_HOLD,DRAIN,LAG_NODE,PAUSE,KILL_ALL` | 39 | 145,321 | 48,234 | 19,733 | 6,309 |
| `--seeds 207 --nodes 10 --seconds 150 --slow-workers --faults KILL_ONE,PAUSE,ISOLATE,CUT_ONE_WAY,DRAIN,KILL_ALL` | 20 | 80,576 | 34,649 | 11,560 | 3,865 |

So did `49a6931`, where calls no longer wait:

| `testing/audit/run` with | Faults | Puts saved | Claims | Reads | Stale actions |
|---|--:|--:|--:|--:|--:|
| `--seeds 208 --nodes 3 --seconds 200` | 36 | 95,669 | 29,669 | 18,018 | 4,607 |
| `--seeds 209 --nodes 5 --seconds 200 --slow-workers --faults FLOOD_AND_HOLD,DRAIN,LAG_NODE,PAUSE,KILL_ALL` | 27 | 112,070 | 36,479 | 16,928 | 4,502 |

Only seed 207 had more nodes than `prepare` takes at once. The audit doesn't check the deadline that `prepare` gives each node.
`LEASE` judges a refusal by when its answer came, so it would excuse an action that was sent in time and held past the lease's end.

## Second losses, late witnesses and strict retries

The audit had excused what the limits excused, and never made two things fail at once. Its rules were derived again from the requirements.
Each new check ran on 0.4.0 first, with that release's nodes, gateway and client.

| Check | On 0.4.0 | On 0.5.0 |
|---|---|---|
| A winning token is never called stale | Failed in every run | Passed |
| A retry needs no room, with `--overload` | Failed in 3 runs of 3 | Passed |
| `CHURN`: a window of 15 s | Failed, once the events had 40 fragments and eight clients put them | Passed |
| `ALWAYS_RELEASE` | Failed: 1,743 of 3,315 events still waited after 90 s | Passed |
| `LATE_WITNESS` | Failed: 160 gaps in reads, keys with two values, and a node stopped | Passed |
| `DAMAGED_TAIL` | Failed in 1 of 2 runs on three nodes: 12 saved fragments were lost | Passed |
| `DESTROY_WHEN_FULL` | Failed in 2 of 2: the copies didn't come back in 90 s | Failed once; then the copies took 17, 28 and 40 s |
| `--replicas 5`, `DESTROY_IN_BURST`, `DESTROY_IN_BACKLOG` | Lost nothing | Passed, also with the last copy sent late |
| No `NO_MAJORITY` for a retry while its key is being read | Never fired; only a doctored record shows it failing | Passed |

The runs of 0.5.0 were short, at commits from `3908b0d` to `985e19b`, on a heavily loaded machine.

- **The one failure** was `--nodes 5 --faults DESTROY_WHEN_FULL,DESTROY_IN_BACKLOG,DESTROY_IN_BURST` at `c58716e`. After 90 s every node refused puts and
  still had 9 to 21 MB to fetch. The lone filter had spent most of that time on small events that were ahead of the large ones, so it probably had
  freed too little room. That isn't proven, and the check is unchanged.
- **A tail is found by comparing the disk before and after.** Overwriting a fixed 64 KiB left a later batch intact, and 0.4.0 noticed the damage.
- **One rule is looser.** During a flood or churn, and for one window after it, a retry window may shrink to 15 s, as is now promised. Before, any shrinking failed.
- **A rollback may now be followed by a crash of all nodes,** which used to count as a second failure.

## Overlapping faults, operators' orders and worker loops

The audit let each fault end before the next began, and knew none of 0.6.0's orders. It gained eight faults, `--worker-loops`, and operators
who race the workers to take claims back. Two old rules changed. A release may no longer end in `STALE_TOKEN` after it has worked. In a
discarded run, the ledger must lie between what surely happened and what may have.

Each new check was tried on a planted bug:

| Planted | Caught by |
|---|---|
| A restarted replica doesn't wait | `ROLL_BACK_BEHIND_CUT`: 856 gaps in reads. Its first version missed it, because a fourth node noticed the rollback |
| The last copy waits until it is urgent | `COUNT_COPIES`. Its first version missed it, having no limit under 60 s |
| A declaration ends no wait | `DECLARE_LOST` |
| `zone out` returns at once | `ZONE_OUT` |
| The busy signal ignores stopped groups | `STOP_GROUPS` |
| A discard counts one event in 100 as deleted | The ledger's rule |
| `takeBack` reports success when the holder has won | 32 claims that ended twice |
| A loop renews too late | 48 tokens refused during their lease |

### Runs

Each seed ran once, on a heavily loaded machine, with the nodes' folders in memory unless it says "disk". "New" is all eight new faults.
Except for the first two rows and the overload, all had `--worker-loops`.

| Commit | Seeds | Nodes, replicas | Faults | Puts saved | Result |
|---|---|---|---|--:|---|
| `82dccd1` | 1 | 4, 3 | 17 basic | 83,000 | Passed |
| `82dccd1` | 2 | 6, 5 | 20 basic | 69,000 | Passed |
| `41a6633` | 8, 9 | 4, 3 | 30: failovers, rollbacks, `KILL_ALL` | 357,000 | Passed |
| `41a6633` | 6, 7 | 5, 5 | 14 new | 296,000 | **Both failed**: `prepare` |
| `31e38dc` | 6, 7 | 5, 5 | 35 new | 407,000 | Passed |
| `31e38dc` | 11, 12 | 3, 3; disk | 36: failovers, orders, `KILL_ALL`, `LAG_NODE`, with `--slow-workers` | 380,000 | Passed |
| `31e38dc` | 10 | 5, 3 | The 10 older ones that aren't basic, but for `LATE_WITNESS` | 2,612,000 | **Failed**: the retry window |
| `31e38dc` | 10 | 5, 3; 512M | The same | 2,095,000 | **Failed**: a slow repair |
| `9859bec` | 13 | 4, 3; 1G | 13: failovers, orders, `KILL_ALL`, `PAUSE`, with `--overload` | 130,000 | Passed |
| `9859bec` | 14, 15 | 6, 3 | 38: failovers, orders, `STOP_GROUPS`, `DRAIN`, `WIPE` | 435,000 | Passed |
| `404d808` | 21 | 4, 3 | 16 new | 165,000 | Passed |
| `404d808` | 22 | 5, 5 | 16 new | 208,000 | Passed |
| `404d808` | 23 | 3, 3; disk | 42 basic | 127,000 | Passed |

No run lost or changed a fragment, gave an event to two workers, or accepted a stale token. `COUNT_COPIES` found every last copy within 10 s,
its own searches included.

| Seen | Cause | Done |
|---|---|---|
| A new client's `prepare` failed for ever | A node that was declared lost ran on its old data. It refused the question for the owner, and only a redirect makes a client look elsewhere | Fixed; `LostNodeScenarioTest` reproduces it |
| Ten puts got `FINISHED` about 35 s into a window of 60 s | The farm had just finished the 50,000 events of `KILL_IN_CLOSE` on nodes of 128M. Nodes of 512M had none | [Fixed](../decisions/retry-window.md#a-short-window-holds-in-full) |
| `DESTROY_WHEN_FULL` didn't end in 90 s on 512M | The lone filter frees room at the same rate for four times the copies. One node had 3.7 MB left to fetch | [The check was wrong](#waits-that-the-farm-decides) |

While the checks were being written, three more runs passed and one was killed from outside. Four failed by the checks' own mistakes, since corrected:

- A loop that is stopping may give a verdict up, and its renewals with it.
- A loop can resend a verdict for longer than a retry window of 3 s. `FINISHED` then leaves open whether it worked.
- A node that was declared lost refuses to describe itself.
- A group with no replica in the zone that is out may still await its late copies.

### Beside the audit

These used throwaway scripts on real processes.

- **Python's writers and loops,** at `742909a` and `404d808`: three of each put and finished 72,000 events through a gateway. One node, two, and all
  five were killed or frozen, the gateway was killed, and a worker was frozen. Each fragment and verdict had one outcome, and each event was deleted once. Only
  the frozen worker lost claims, and no fragment that was given up as `NO_MAJORITY` appeared. The C++ library was not run under faults.
- **A rollback, and the controller's owner wiped 0.3 or 1.2 s later,** stopped the groups that had both nodes, for good. That is two disks of three, since a
  disk counts until its copy is rebuilt. `cluster salvage` brought all groups back, on three nodes and on five, with all 12,000 fragments.
  Until then the status called both nodes down and advised a restart. It now names a node on an empty disk, and advises salvage. A rolled-back one
  still shows as down, since it answers no client; the advice points to its log.
- **Two histories:** both of the manual's choices gave exactly the chosen fragments. On three nodes the late node's return stops every group, because
  it also exposes the rolled-back one.
- **Programs of 0.5.0,** at `404d808`: its Python and C++ tests and examples pass with either version of their library. A claim made on 0.5.0 was
  finished after the upgrade. A little earlier its rehearsal ran with only the ports changed, its Java examples compiled, and no command, option, JSON field or metric was gone.

### A node's memory

Three nodes of 2G took 800 events a second of 40 x 2 KB, in bursts of twice that. Every four minutes node 1 or 2 was killed for 15 s. Every put was
saved and every event finished: 2.16 million at `742909a`, and 2.64 million at `41a6633`. Node 0 in the second run, in MiB:

| Minute | 2 | 10 | 20 | 30 | 40 | 50 | 54 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Resident | 622 | 788 | 780 | 818 | 862 | 913 | 916 |
| Heap that the collector has taken | 250 | 275 | 275 | 275 | 364 | 364 | 364 |
| Buffers | 292 | 360 | 360 | 368 | 368 | 368 | 368 |

The first run was alike, and ended at 880 after 44 minutes. Open files stayed at 86 and 90.

Nothing leaks: from the fifth minute on, the heap held 102 to 119 MiB after a mixed collection, with no trend. Resident memory still rises in steps, mostly
when a peer dies, because G1 takes more heap and then touches it. It can go on until the heap's limit, here 512 MiB, which would make about 1,060 in all.
That end was not reached. The JVM itself took some 180 MiB beside the heap and the buffers.

## Waits that the farm decides

`DESTROY_WHEN_FULL` failed again at `abb918c`: in one of two runs on 512M, and after `KILL_IN_CLOSE` on 128M too. The run on 512M that passed, in 80 s, was
watched. The two nodes that went from six groups to eight, in MiB:

| Seconds after the loss | 12 | 28 | 44 | 60 | 76 |
|---|--:|--:|--:|--:|--:|
| Events finished since | 359 | 867 | 1,437 | 2,019 | 2,670 |
| Still to fetch | 118, 142 | 93, 116 | 75, 73 | 41, 37 | 8, 2 |
| Stored | 442, 441 | 439, 433 | 432, 435 | 429, 432 | 424, 429 |

The repair began once the node had been silent for 10 s. From then on no byte of a new put was saved, and the nodes stayed full. So the copies got all the
room that the lone filter freed, at 34 events a second. Only deleting unfinished events would be faster. The fault was in the check, in three ways:

| The check | Now |
|---|---|
| Gave a buffer of any size 90 s | 90 s for each 128M, so the same farm work for each byte |
| Began by emptying the buffer, but small events gathered meanwhile. After `KILL_IN_CLOSE` 10,000 stood before the large ones, and freed 8 KB each | It empties the buffer until at most 500 are left |
| Left the 50,000 events of `KILL_IN_CLOSE` to whichever wait came next. The farm needs 83 s for them on a busy machine, and three runs ran out of time while it worked | That fault waits for them itself, with 90 s for each halving |

The first run of the failed command with these changes passed, at a repair of 16 s.

**Not traced to its end.** On a starved machine the lone filter fell to 2 to 5 events a second, and it did so again with the whole audit on one core. The nodes then
report no room, so workers yield to puts, though a full buffer refuses those anyway. How much of the loss that explains was not measured. Both runs' repairs ended.

## Faults from outside

`--connect` loads nodes that someone else runs, so that their power can be cut. Tried with SIGKILL on five local nodes with TLS, it passed through six
kills of one, two and all nodes, with 270,000 puts saved.

Its first try showed a hole in every audit: no client could reach the gateway, and no rule objected, as their calls were merely in doubt. Each wait for service now includes a read through the gateway.

On five separate machines, `83b067a` kept every promise through real power cuts: of one node twice, of two at once, and of all five three times. 279,000 puts were saved in 180 s.
Those machines keep direct writes through a cut, so the nodes were patched to take their buffered path. As a control, a build without `fdatasync` failed after one cut of all:
four nodes found that their disks couldn't be trusted.

## Changes to existing checks since `98f8e5b`

| Check | Weaker? |
|---|---|
| `OverloadDetectorTest`, in place of `LoadWarningTest` | The same bounds, and one more test. It is fed waits, not puts; `BusyScenarioTest` covers the way from a put to the signal |
| `DemoIT` | No. It counts five JVMs, and the shells beside them must end too |
| `WorkerScenariosTest`, `StoredLateCopiesTest` | Stricter: exact outcomes, a buffer that stays full, all settings, and a second count of the copies |
| `NodeTest` | No. A foreign file has none of the three superblocks |
| `HeldBackScenarioTest` | No. It fills a little further, and asserts the same |
| `StoppedGroupScenariosTest` | It was. Java's race had cost all three writers their burst of large puts. C++ and Python have it again |
| `LostPayloadScenarioTest` | A little: it had moved from three nodes to four. It now runs on both |
| The simulator's late copies | Only for a put in doubt, whose 70 s start when it is known to be saved. A copy that is never made still fails |
| The simulator's `DAMAGED` | It was. A fetch under way excused even a client that gave up at the first refusal. The deadline must now have come; 2,000 seeds pass |
| The audit's rules for take-backs and discards | No. Only a run whose discard may have worked has bounds in place of exact counts |

## Memory levels off

The soak of [a node's memory](#a-nodes-memory) was repeated for 110 minutes at `abb918c`, on two clusters at once. Each saved all 211 million puts and finished all
5.28 million events, through 27 kills. Three nodes were never restarted. Their resident memory, in MiB:

| Minute | 10 | 15 | 30 | 50 | 55 | 80 | 95 | 105 | Pauses in all | Marking in all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The flags until then | 851 | 851 | 853 | 860 | 904 | 908 | 909 | 909 | 39 s | 4 s |
| A fixed heap of 512M | 829 | 983 | 986 | 1,006 | 1,006 | 1,010 | 1,018 | 1,018 | 35 s | 4 s |
| **`GCTimeRatio=1`, 50 to 60% free** | 867 | 871 | 876 | 876 | 877 | 881 | 825 | 839 | 38 s | 8 s |

The collector's log names the step in minute 53: a few pauses came close together, and G1 took 43 MiB more to meet its goal for throughput. That gains nothing
here, as the young generation has a fixed ceiling, and G1 gives heap back only when 70% is free. With the new flags the heap is 2 to 2.5 times what was in use at
the last marking. The node's peak was 881 MiB, and it had 88 open files from minute 12 on.

A fixed heap levels off too, but takes 140 MiB more. The price of the choice showed once: in minute 95 the node marked every 3 s for 90 s, while its heap shrank.
The old flags had done the same early in the previous soak. Nodes with a large index were not soaked.

## The last check of 0.6.0

Each ran once, on a heavily loaded machine, with the folders in memory unless it says "disk". All but the overloads had `--worker-loops`.

| Commit | Seed | Nodes, replicas | Faults | Puts saved | Result |
|---|--:|---|---|--:|---|
| `9901add` | 41 | 5, 3 | All 36 | 5,535,000 | Passed |
| `9901add` | 42 | 6, 5 | All 36 | 2,321,000 | Passed |
| `2029cc6` | 43 | 5, 3 | Kills, freezes, failovers and `CHURN`, with `--overload` | | **A node ended**; see below |
| `c91cec2` | 43 | 5, 3 | The same | 3,439,000 | Passed |
| `c91cec2` | 10 | 5, 3; 512M | The ten that had failed at `31e38dc` | 4,284,000 | Passed; the repair took 63 s |
| `83b067a` | 51 | 5, 3 | All 36 | 4,957,000 | Passed |
| `83b067a` | 52 | 6, 5 | All 36 | 6,046,000 | Passed |
| `83b067a` | 53 | 3, 3; disk | 47 basic, with `--slow-workers` | 155,000 | Passed |
| `83b067a` | 1 | 5, 3; `--connect`, TLS, buffered I/O | Six SIGKILLs of one, two and all | 301,000 | Passed |
| `c936e1d` | 54 | 4, 3 | All 36 | 6,672,000 | Passed |
| `c936e1d` | 55 | 6, 5; 512M | 14 kills, freezes, failovers, rollbacks and flipped bits, with `--overload` | 133,000 | Passed |

The node that ended was frozen by `PAUSE` at the second in which the shell that had started the audit exited, and it logged nothing. Under the same conditions a
frozen `sleep` got SIGHUP, and a running one didn't. The audit now prints such a process's exit code.

What the records show of each promise, with the counts of seeds 51 and 52:

| The requirements promise | Rules | What was held against them |
|---|---|---|
| A saved write survives a minority, and keys are write-once | `DURABLE`, `WRITE_ONCE`, `RETRY`, `CLOSED` | 11 million `SAVED`, 34,000 `CONFLICT`, 6,000 `FINISHED`, 6,100 refusals as closed |
| A range read is complete, and its values are whole | `READ`, `FINAL` | 119,000 reads |
| Only complete or marked events are claimed | `COMPLETE` | 590,000 filters' claims, 133,000 of them incomplete |
| One claim at a time, and stale tokens are rejected | `ONE_CLAIM`, `FENCING`, `LEASE` | 64,000 stale uses of a token, 27,000 renewals, 4,800 claims taken back |
| Every saved event is finished | `PROGRESS`, `KEPT`, `LEDGER` | 142 runs' ledgers, 75,000 archivers' claims, 757 of them quarantined |
| Writes are refused, never dropped | `REFUSAL` | 630,000 `FULL`, 16,000 `NO_MAJORITY`, 15 outages |

`BOUNDED` rests on the soak above. Of the worker loops' promises the audit sees only `RENEWED` and `VERDICT`, in Java. It says nothing of `SLOTS`, `SILENCE`,
`STALL`, `SUSPECT` and `STOP`, of power cuts, or of a stalled burst; [its page](../../testing/README.md#the-audit) lists the rest.

## The check of 0.10.0

A model that wrote none of the release ran these.

**The audit could hardly see an event given up by default.** Its rule was right, but nearly every run set `--full-after`, and `CLOG` ended after 5 s. Now two runs in five have no timeout,
nor has `CHURN`'s, and `testing/audit/run` clogs for 40 s. A planted bug that takes the stored 30 s for a timeout broke `COMPLETE` 165 times.

Each ran once, with `--worker-loops` and the folders in memory. All but the last shared their four cores with three or more fault scripts.

| Commit | Seed | Nodes, replicas | Faults | Puts saved | Result |
|---|--:|---|---|--:|---|
| `b21b9807` | 61 | 5, 3 | All 40, with the short clog | 1,649,000 | Passed |
| `698a2949` | 62 | 6, 5 | All 40 | 1,251,000 | Passed |
| `7ada83d1` | 64 | 4, 3 | The 16 basic | 74,000 | **Failed:** puts went unserved for 5.3 s in `LAG_NODE`, where 5 are allowed |
| `7ada83d1` | 64 | 4, 3 | `LAG_NODE` six times, on free cores | 47,000 | Passed |

The failed run broke no other rule. During the stall a node reported syncs of 193 ms on a file in memory, so starvation is the likely cause. That isn't proved:
the stall began just after a `CUT_PAIR` of 12 s, which the last run lacks. Nothing was changed for it.

**Of 119 scripts that reproduce earlier bugs, 107 exited 0.** 98 ran on `b21b9807` and 21 on `7ada83d1`, nearly all without the warm-up and the optimising compiler. The other twelve:

| Script | Why |
|---|---|
| `cpp-signal-close-in-put-hangs` | Changed on purpose: `close` in a handler hung 2 times of 5 when it had losses to throw. With `try_close`, none of 80 hung |
| `last_resort_while_filters_busy`, `marks_before_full_after` | Changed on purpose: `--full-after` is a plain timeout. Copies of the first showed no mark before that age, and none without the setting |
| `move_folder_to_other_disk` | The stated limit of `mv` |
| `known09_returns_without_room` | Bug 9, with the same figures on 0.9.1 |
| `known16_unordered_numbers` | Cut off at 8 minutes, before its verdict. The buffer was full, as bug 16 says |
| `added_small_node_fills_the_buffer`, `lone_node_in_a_rack`, `one_client_unseats_healthy_nodes`, `name_on_two_lines_of_hosts` | Bugs of 0.9.1 that this release doesn't address |
| `histories_map` | Stops in its set-up, as on 0.9.1 |
| `big_events_block_archiver` | Just missed its 8 s on busy cores. Then run side by side, 0.9.1 took 7 s and `7ada83d1` just under 8 |

At `1c802ab5` the basic round kept every promise, on eight cores of its own.

## Verdicts, I/O threads and servers

A model that wrote none of them ran these, once each, on four cores that other work kept busy, with the folders in memory. Every audit had `--worker-loops`, and kept every promise.

| Commit | Seed | Nodes | I/O threads | Faults | Time | Puts saved |
|---|--:|---|--:|---|--:|--:|
| `93d61ee5` | 71 | 7 | 2 | The four half-dead ones, `WIPE`, `ROLL_BACK`, `FLIP_BITS`, `DRAIN`, `LATE_WITNESS`, `DAMAGED_TAIL`, `DISKS_IN_FAILOVERS`, `ROLL_BACK_BEHIND_CUT` | 539 s | 111,000 |
| `cbd7d924` with the fix of `618a0648` | 73 | 7; stand-ins held 2,751 events | 2 | `WIPE`, `ROLL_BACK`, `FLIP_BITS`, `DRAIN`, `LAG_NODE`, `SLOW_DISK`, `COUNT_COPIES`, `DEAD_DATA_LINKS`, `PAUSE`, `FLOOD_AND_HOLD`, `DESTROY_IN_BURST` | 242 s | 99,000 |
| The same | 72 | 4 servers of 2, TLS | 0 | Thefts of processor; a node, a supervisor and everything killed; a server rolled back, wiped, and without a drive | 494 s | 486,000 |
| The same | 74 | The same | 2 | A server frozen, wiped, and rolled back | 223 s | 148,000 |

The last two used `--connect`, which doesn't bound stalls. One of their servers had a `noexec` temporary folder, and so no I/O threads.

**Clients that misbehave.** A real client checks hashes and may read again, which could hide a buffer that was reused too early. So a throwaway program made its calls on bare links, and compared every byte.
Its proxies reset, cut, stalled or stopped reading 1,294 times, at random bytes, and damaged 42 TLS records. The three nodes had two, one and no I/O threads. There were three runs of 50 s, one with TLS.

| Promise | What was seen |
|---|---|
| A value is whole, and as its readout sent it | All 172,000 that were read, of 3.1 GB. Each of 13,824 events was finished once. Reading the code found no early reuse either |
| A damaged put is refused, and a bad frame ends its link | All 1,970 that were answered got `INVALID`, and all 497 links were closed. Netty's leak detector, on one node, said nothing |
| Without native code a node works the same | Its answers were right, but it [took every group](../bugs/node-without-epoll-takes-every-group.md). Fixed. It also has no I/O threads, which the manual now says and its log doesn't |
| A starved node is noticed in 0.25 s, and hands over at once | On an idle cluster, after 0.21 s; its two handovers began at 0.25 and 0.34 s. **Not** [beside background jobs](../bugs/background-jobs-hide-a-starved-node.md), nor in the two thefts of seed 72, on saturated cores |
| Nodes that are all slow are fit | None was unfit in seed 72 |
| A late copy comes within 60 s | Within 19 s in `COUNT_COPIES`. It wasn't tried on a starved node |
| A server restarts a node that exits, waits for a missing drive, and finds its nodes without `server.json` | It did, under load. The nodes of a killed supervisor went on serving |
| A second start is refused | With the same `--dir`. **With another,** it [stops the running nodes](../bugs/second-server-stops-live-nodes.md) |
| A server takes over the folders of 0.9.1 | Six stopped nodes came back with all 12 fragments, also with unlike capacities and a changed port. Folders that weren't renamed were refused, with advice |

The native hash also [left its folder behind](../bugs/native-hash-leaves-its-folder.md), which is fixed. Not tried: four I/O threads, high rates, systemd, and the return of groups after 75 s.

## Its load, bounds and gaps, as of 0.12.0

The audit starts nodes of 128M (`--capacity`) behind TCP proxies, and a gateway. Half of its clients use Java, and half a stock Redis client. They put 200
events a second, with late, repeated and conflicting fragments, and act as good and bad workers, archivers, readers, and operators who take claims back.
While a minority is killed, wiped, frozen, drained, cut off or lagging, and as it returns, puts may go unanswered for 5 s at a time, or 15 s if a node is half dead.
`FULL` counts as no answer if every node was under a quarter full. That bound is off in an overload, and doesn't cover claims or reads.
Every group must take new events, and after each fault regain its copies, within 90 s. A violation prints the
event's story, keeps the nodes' folders and logs, and makes the exit code 1. A seed fixes the faults, not the timing.

A SIGKILL keeps unsynced writes, so power cuts need machines of their own. Start new nodes there, each in its own zone, and run this on a machine that stays up:

```sh
testing/audit/run --connect buf1:7400,buf2:7400,buf3:7400 --credentials creds --seconds 180
```

It forms the cluster, and says when it is ready for faults. Cut the power as you like, and have every node running again by the end.
It notes which nodes are silent, and then checks the same rules, except that it can't know when no majority ran.

The audit doesn't cover roles, a growing cluster, a cluster formed anew,
leaving a subdetector out, salvage, archive files, the C++ and Python libraries, the order of claims, the quarantine's threshold, a lease's longest life,
jumping clocks, or a failed sync.

## The farm's features

A model that had written none of them added `--farm-features`. Its runs go beside the audit's own, so they meet every fault and the full buffer.
Half of its workers use the gateway. `FeatureCheckerTest` gives each rule a false record, and `FeatureAuditTest` runs four faults in 77 s.

| Promise | What the record is held to |
|---|---|
| `STAGES` | A claim has the result of the pass that won. No event returns to a stage, and a repeated verdict is never stale |
| `HELD` | No claim falls inside a hold, or within `--claim-after` |
| `SPAN` | An event that was not yet deleted reaches the span's stream, also through a discard |
| `PARTIAL` | Claims and files have just the fragments that their streams need |
| `SHARE` | A held run takes under twice its share, and another run's put goes in |
| `HEAD_START` | In each group, a head start of 10 minutes passes a backlog that is a second older. One of 0.2 s doesn't, which is tried only before the faults |
| `BLOCK` | Nothing gets into a closed block. Its ledger lists what was saved, and counts what each stream got. Manifests list those files, with their hashes |
| `ENDED` | No claim or verdict follows |
| `--ship` | Every kept event arrives, though the command fails or is killed for one file in 30, and an archiver is killed after each fault |

Each ran once, on four cores of a busy machine:

| Commit | Seed | Nodes, replicas | Faults | Puts saved | Result |
|---|--:|---|--:|--:|---|
| `b4b6b0cb` | 81 | 4, 3 | 10 | 72,000 | Passed |
| `b4b6b0cb` | 82 | 6, 5 | 5 | | **Failed** `SPAN`, 26 times |
| `b4b6b0cb` | 83 | 7, 3; stand-ins | 5 | | **Failed** `SPAN`, 15 times |
| `777df04b` | 82 | 6, 5 | 5 | 28,000 | Passed |
| `777df04b` | 83 | 7, 3; stand-ins held 585 events | 5 | 60,000 | **Failed:** [puts stalled for 13.8 s](../bugs/kill-stalls-seven-starved-nodes.md). No loss or wrong answer |

The `SPAN` rule was wrong. It can't see a real archiver's delete, and so asked for events that may have been archived before their span was ordered. It now goes by the files' times.
That this explains all 41 is inferred: those records had no such times, but their ledgers agreed with their files.

**Ten throwaway scripts** put events into every state, and compared each answer and file: through a killed `node resize` and the replacement of every disk, a salvage, a dump and replay,
a full buffer, a full share, servers of two nodes killed two and four at a time, six ways to break shipping, and an upgrade from 0.9.1. All pass now. They found:

- [A span missed the events that an archiver held](../bugs/span-misses-events-that-an-archiver-holds.md). The audit's first run, with 13 spans and a weaker rule, had passed with that bug. It wasn't run against it again.
- [A dump left a span's stream out](../bugs/dump-leaves-a-spans-stream-out.md).
- [A full buffer with large results drains slowly](../bugs/large-results-drain-slowly.md). That was first taken for a deadlock. To end in time, the script now gives large results to only 100 events.

The tester made both fixes, so they have had no independent check. Not tried with the features: worker loops, C++ and Python, TLS and power cuts.

**Repeated after the last fixes,** at `df5fd00d`, on a machine with nothing else to do: the three audits and all ten scenarios passed. Stand-ins held 917 events.

## The libraries, with TLS

Another model, which had written none of evbuf, added `testing/libraries`. Readouts, worker loops, batch workers and operators are each there once in C++ and once in Python, with their own roles, behind three gateways.
Every link has TLS. Two runs take up to 200 events a second through three stages, while operators hold stages, keep spans, close blocks and take claims back. One run is shipped by a real archiver, and the other's numbers cross 2^63.
A third run fills its share, and two more test a head start.

Verdicts are drawn at random, and most results name their token. So the next claim or file shows which verdict won. The record is held to `DURABLE`, `RETRY`, `READ`, `CLOSED`, `COMPLETE`, `ONE_CLAIM`, `FENCING`, `LEASE`, `FINAL`, `KEPT`, `STAGES`, `HELD`, `SPAN`,
`PARTIAL`, `PROGRESS`, `SHARE`, `HEAD_START`, `LEDGER`, `BLOCK`, `ENDED`, `RENEWED`, `VERDICT` and `OUTCOME`. `test_rules.py` gives each a false record.

Nodes, gateways, workers and the archiver are killed or frozen, and a disk is wiped. All nodes are killed at once: alone, with a `node resize` meanwhile, or with their markers, the gateways and the workers. Each row ran once, on four cores of a busy machine.

| Commit | Seed | Nodes, replicas | Faults | Puts saved | Claims | Result |
|---|--:|---|--:|--:|--:|---|
| `560fc52b` | 1 | 3, 3 | 2 | 43,000 | 23,000 | **Failed** 3 times, by a wrong rule |
| `560fc52b` | 2 | 4, 3 | 10 | 261,000 | 158,000 | **Failed** `SPAN` 276 times: [filters claimed a kept span](../bugs/filters-claim-a-kept-span.md) |
| `86bf458d` | 3 | 5, 5 | 5 | 137,000 | 77,000 | Passed |
| `86bf458d` | 4 | 7, 3 | 4, of which two killed two nodes for 8 s | 157,000 | 68,000 | Passed. What stand-ins took wasn't counted |
| `61791305` | 2 | 4, 3 | 11 | 311,000 | | Passed, with as many spans as in the failed run |
| `d1a0058a` | 4 | 7, 3 | 4 | 133,000 | | Passed |

The wrong rule expected no result on an event whose delete a span had overruled. It keeps that of its last pass, as an event that waited does, and no promise says otherwise.

Nothing was wrong in the gateway or either library. Not tried: power cuts, cut links, killed readouts, credentials that change, and a full buffer with these libraries. It bounds no stall below 120 s.

**A correction.** The throwaway script that killed "servers of two nodes" had killed only their supervisors, as each node has its own process group. So its earlier passes met no dead node.
It now kills the nodes too, and checks that their ports are closed. It passed so at `e3ad4ef0`, once.

## The last check of 0.13.0

All 17 checks passed at `32fc209d`, which has the release's product code. They were the audit and the libraries' audit, each with three replicas, with five and with stand-ins, and eleven scenarios.
Those cover a full buffer, salvage, killed servers of two nodes, the stages, and upgrades from 0.9.1 and 0.12.0.
