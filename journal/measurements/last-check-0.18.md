# The last check of 0.18.0

A model that wrote none of the code recorded clients' calls on real processes under faults, and checked the records against the promises.

**It found no loss, no wrong value, no double claim and no crash.** None of the 127 logs has "broken invariant" or "without being counted again". Six of 18 runs ended with a failure, and [one cause is not proven](#what-failed).

The host was crowded, with a load of 18 to 64 on 32 cores, and the runs shared four or eight of them. So nothing here judges speed.

## The promises

| From | Promises | Checked by |
|---|---|---|
| The task: saved is durable and write-once; reads are whole; one fenced claim of a complete event; every event finishes; a full buffer or a lost majority refuses | `DURABLE`, `WRITE_ONCE`, `RETRY`, `READ`, `COMPLETE`, `ONE_CLAIM`, `FENCING`, `LEASE`, `KEPT`, `FINAL`, `PROGRESS`, `REFUSAL` | The audit, and the other recorders |
| [Orders and bookkeeping](../../docs/promises.md#orders-and-bookkeeping) | `CLOSED`, `ENDED`, `LEDGER`, `LAST_EVENT`, `ORDER` | The random runs and the new recorder; `ORDER` only for holds |
| [Options of a run](../../docs/promises.md#options-of-a-run) | `STAGES`, `HELD`, `SPAN`, `PARTIAL`, `SHARE`, `BLOCK`, `HEAD_START`, `ONE_TYPE` | `--farm-features`, the random runs and the new recorder |
| [Loops](../../docs/workers.md#what-a-loop-promises) and [writers](../../clients/README.md#the-writer) | `VERDICT`, `OUTCOME`, and the handlers of `SLOTS` | The new recorder, in Python |
| The rest | `BOUNDED`; `AHEAD`, `RENEWED`, `SILENCE`, `STALL`, `SUSPECT`, `STOP`, `SOURCE`; `TOLD`, `ISOLATED`, `RIDE_OUT`, `DOUBT`, `EXIT`, `UNCLOSED`, `SIGNAL` | Not checked |

### What the rewording changed

Between `71517be4` and `089c3331` the page was split into promises, limits and workers. No named promise went, but these meanings moved:

- `SPACE` says "none of the run that filters could go on with". That leaves out a held first stage, whose events do prevent the marking, in the code and in the old text.
- `FENCING` excepts any "repeat" from `STALE_TOKEN`. It excepted only what `RETRY` covers.
- `PROGRESS` rebuilds lost copies "with one node dead". That had no condition.
- After the retry window, `TOO_LATE` is now allowed for verdicts too, and not only for puts.
- Gone are "without a majority nothing new is saved", which `DURABLE` implies, "other events and repairs go on" beside a damaged event, and a leave-out's "whichever is later".

`f3ac7154` restored the first four.

## What ran

The *random runs* are an earlier tester's: runs with random options and orders, on four nodes and three gateways.

The *new recorder* has three nodes, and 20 to 40 runs with head starts of 0 to 3,000 s, stages and random holds, whose workers claim across all runs. Beside them, Python writers and loops serve a run with trigger types, which ends at an event. Nodes are killed, paused and cut off, gateways are killed, and all nodes lose power together, with unsynced sectors undone. A record that was spoilt on purpose tripped the checks of `HEAD_START`, `HELD`, `OUTCOME`, `ONE_CLAIM`, `KEPT` and `FINAL`. It is not in the repository.

| Commit | What, and its seed | Faults | Result |
|---|---|---|---|
| `99e003de` | Audit, 3 replicas, `--farm-features`, 1801 | `FAILOVERS,KILL_ONE,PAUSE,WIPE,ROLL_BACK,FILL` | Held |
| | Audit, 5, `--worker-loops`, 1802 | `FAILOVERS,KILL_ALL,PAUSE,WIPE,ROLL_BACK,ISOLATE` | Held |
| | Audit, 3, `--overload --slow-workers`, 1803 | `FAILOVERS,KILL_MAJORITY,FLIP_BITS,CLOG,CUT_ONE_WAY,DISKS_IN_FAILOVERS,DESTROY_WHEN_FULL` | Held |
| | Audit, 5, `--farm-features`, 1804 | `FAILOVERS,KILL_ALL,CUT_PAIR,DISKS_IN_FAILOVERS,DISCARD` | Held |
| | Audit, 3, `--farm-features --overload`, 1805 | `FAILOVERS`, `LATE_WITNESS`; three more never came | **Failed** (1) |
| | Random runs, 1801 | Kills, a reboot, pauses, cuts, lost packets | Held |
| | Random runs, 1802 | Power cuts of one, two and all nodes; cuts, pauses | **Failed** (2) |
| | Random runs, 1803 | A wiped disk, a rotten one, a drain, two new nodes, killed gateways | Held |
| | Power cuts at chosen syncs, 1801 | Three cuts, and I/O errors | Held |
| | New recorder, 1 | | **Failed** (3) |
| | New recorder with verdicts side by side, 1 and 3 | | Held |
| | The same, 2 | | **Failed** (4) |
| | `bench faults.json --scale 0.4 --no-warmup`, 1801 | Its eight | **Not ok** (5) |
| | `bench overload.json --scale 4 --no-warmup`, 1801 | 443,400 puts refused | Held |
| `089c3331` | Audit, 3, `--farm-features`, 1811 | As 1801 | Held |
| | Audit, 5, `--worker-loops`, 1812 | As 1802 | Held |
| | New recorder, 11 | | **Failed** (4) |

## What failed

1. **The audit waited in vain for a put.** That is [its own mistake](../bugs/audit-floods-a-stopped-farm.md): it had stopped the farm and filled the buffer. Started again on the same folders, the nodes gave out all 591 events that it called unfinished.
2. **Groups had no owner for 11 to 21 s, twice.** Each time a node was cut off or paused before another had rejoined from a power cut, which is a [stated wait](../../docs/limits.md#waits). The older checker also disputed the runs' summaries, since it doesn't count `CONFLICT` and `FINISHED`. With those, the five runs that were recounted agree exactly.
3. **1,516 events were unfinished after 90 s.** The recorder's workers sent one verdict at a time, at 36 ms each, and were still finishing 100 events a second. They now send a claim's verdicts side by side. The limit and the seed stayed, but nobody else has reviewed that change.
4. **One claim in each of two runs passed events with a longer head start,** within 4 s of the group's return from a power cut of all nodes. The check is stricter than the promise, which lets a node without time to spare [serve its memory first](../../docs/limits.md#order-time-and-hashes), and a client can't see when that applies.
   - With seed 2, the order is just that rule's: the newest events first, by head start, and then the oldest.
   - With seed 11, the event that went first had been saved during a node's pause, so its new owner may just have fetched it. It also passed two events that were saved under a second earlier. `Segments.isFresh` would allow that: it leaves out the oldest quarter of memory, which just after a start is the first segment, and the owner was fetching 1.6 MB. **That is by reading, and not proven.** All these events were finished, once.
5. **The benchmark had no violation, but 126 puts were refused and 2,784 left in doubt,** and one took 5.3 s. The slowest were due in the first seconds, when a node was killed while all were cold and shared their cores with an audit. It was not repeated on a quiet host.

One random run ended with the warning about [dropped puts](../../docs/recovery.md#dropped-puts), for seven, though its record lacked no saved fragment.

## Not tried

Separate machines, real power cuts, more than seven nodes, soaks, TLS, C++, salvage, rolling upgrades, hung disks, and the audit's `--stand-ins`. No run aimed at the code that changed between the two commits: deleted data files under `evbuf server`, and an archive's mounts.
