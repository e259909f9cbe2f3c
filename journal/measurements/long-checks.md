# The long checks

The longest runs of the simulator and the audit, and what those before 0.5.0 covered.

## The longest runs

Each was run once.

| Run | Commit | Size | Result |
|---|---|---|---|
| Simulator, 16,800 seeds | `9e033c5` | | None failed |
| Simulator, 20,000 seeds | `e76de62` | | Seed 9900312 failed; [fixed](../decisions/durable-position.md#when-the-tail-is-damaged) in `8e92385` |
| Simulator, seeds 1 to 100,000 | `670a943`, before 0.5.0 | 24.7 million events saved | None failed |
| Simulator, seeds 1 to 100,000 | In parts, from `29c538b` to `40c4151` | 33 million events saved | Six failed, and each is [fixed](../decisions/simulator-blind-spots.md) |
| Simulator, 46,000 seeds | `6b5710c` | | [Six failed](../bugs/25-fresh-seeds-still-fail.md), three of them for [known issues](../../README.md#known-issues) |
| Simulator, 20,000 seeds | `41b923d` | | None failed |
| Audit, all 40 faults, with three replicas and with five | `fe03262` | 11.5 million puts saved | Every promise kept |
| Audit, [all 36 faults](audit.md#the-last-check-of-060), with three replicas and with five | `83b067a` | 11 million puts saved | Every promise kept |
| Audit, [a soak of 25 minutes](promises-before-release.md) | `2e7160e` | 165 faults | Every promise kept |
| Audit, `--soak --nodes 5 --seconds 1800` | `9d65074`, before 0.5.0 | 334 faults, 1,076,000 puts saved | Every promise kept |

## The sweeps of 0.10.0

A seed takes about 0.85 s of one AMD EPYC core, once the JVM is warm.

| Run | Commit | Result |
|---|---|---|
| Seeds from 11,000,000, unfinished | `bf940835` | Seed 11000508 failed; [fixed](../bugs/overdue-copies-lose-their-room.md) |
| 1,000 seeds from 11,100,000 | `a51460a0` | None failed |
| `FullBufferDrain` alone, on 450 drawn clusters | `1edafac4` | None failed |
| 2,000 seeds from 11,101,000 | `698a2949` | None failed |
| `-Devbuf.spaceSeeds=100 -Devbuf.drainSeeds=80 -Devbuf.salvageSeeds=600` | `3963dc94` | Salvage seed 326 failed; [fixed](../bugs/silent-nodes-hide-the-map.md) |
| 9,000 seeds | `aaecfb30` | None failed |
| 600 seeds from 11,103,000 | `30d1d959` | None failed |
| 20,000 seeds from 13,000,000 | `2af78177` | Two failed. In 13003959 a full buffer stopped; [open](../bugs/reserve-wears-away-without-a-restart.md). 13013300 lost a fragment to two disk faults; [fixed](../bugs/rolled-back-copy-passes-for-a-late-one.md) |
| 20,000 seeds from 14,000,000 | `1c802ab5` | In 14013249 a delete got `FULL`; [open](../bugs/delete-gets-full-as-a-stop-ends.md) |

12,000 seeds passed while the bug of seed 11000508 was still there. So a failing seed must be traced at its own commit, even if it passes at a later one.

## The simulator

Seeds 1 to 100,000 at commit `670a943` ran 1.4 million simulated seconds and saved 24.7 million events. None failed. A seed takes
about 0.15 s of one AMD EPYC core. The paths that the server marks as rare were reached this often:

| Path | Times | Path | Times |
|---|--:|---|--:|
| `APPEND_DROPPED_FOR_ROOM` | 106,437 | `PAYLOAD_DAMAGED` | 53,738 |
| `DISK_DAMAGED` | 12,759 | `PAYLOAD_FETCHED` | 12,478,794 |
| `DISK_ROLLED_BACK` | 22,080 | `PUT_WAITED` | 396,409 |
| `ENTRIES_READ_FROM_DISK` | 524,282 | `QUARANTINED` | 624,529 |
| `ENTRY_COPIED` | 926,328 | `REFUSED_FULL` | 24,013,750 |
| `EVENTS_FORGOTTEN` | 10,264,694 | `REPLICA_DISCARDED` | 213,163 |
| `GROUP_LENT` | 6,174 | `RETRY_AFTER_DELETE` | 858,699 |
| `GROUP_RESTED` | 57,244 | `RUN_RETIRED` | 2,154,560 |
| `LOG_TRUNCATED` | 43,355 | `SAVED_BEFORE_CHANGE` | 2,176,412 |
| `MARKED_FOR_SPACE` | 41,021 | `SEGMENT_FREED` | 30,095,271 |
| `MARKED_IN_STEPS` | 247,524 | `STATE_INSTALLED` | 963,296 |
| `MEMBERSHIP_CHANGED` | 1,894,381 | `SURVIVOR_COPIED` | 54,412,543 |
| `OWNERSHIP_TRANSFERRED` | 291,998 | `TORN_TAIL_CUT` | 4,486 |
| `OWNER_LOST_MAJORITY` | 171,229 | | |

`tools/simulate 1 --nodes 1000 --groups-per-node 1`, in simulated time: the cluster forms in 1.8 s and opens a run in 0.55 s. It
then takes 2,000 events in 2 s, and halfway loses the controller's machine with its ten nodes. Every put is saved, the slowest
in 0.21 s, and every group has three copies again 11.8 s after the loss. The run takes two minutes of a core.

## The audit

[The audit](../../testing/README.md#the-audit) of the product at commit `9d65074`, through the Java client and the gateway at once. The runs shared 18 cores of
a busy AMD EPYC machine, on Java 17, with the nodes' folders in memory (tmpfs). Each row was run once, and kept every promise.

| `testing/audit/run` with | Faults | Puts saved | Claims | Reads |
|---|--:|--:|--:|--:|
| `--soak --nodes 5 --seconds 1800` | 334 | 1,076,000 | 343,000 | 163,000 |
| `--seeds 61 --nodes 3 --seconds 200` | 40 | 108,000 | 33,000 | 16,000 |
| `--seeds 62 --nodes 5 --seconds 200` | 35 | 94,000 | 31,000 | 11,000 |
| `--seeds 63 --seconds 200 --capacity 512M --faults SLOW_DISK,KILL_IN_CLOSE,SPARSE,FLOOD_AND_HOLD,FLIP_BITS,ROLL_BACK` | 10 | 216,000 | 93,000 | 18,000 |
| `--seeds 64 --nodes 5 --seconds 200 --capacity 1G --overload --faults PAUSE,SLOW_DISK,KILL_ONE,KILL_ALL,KILL_GATEWAY,ISOLATE,CUT_ONE_WAY,ROLL_BACK,KILL_IN_CLOSE,FILL,WIPE` | 23 | 182,000 | 63,000 | 11,000 |
| `--soak --seeds 50 --seconds 600 --capacity 512M --overload --faults PAUSE,CUT_PAIR,KILL_ONE,SLOW_DISK,ISOLATE,FLOOD_AND_HOLD` | 70 | 568,000 | 186,000 | 45,000 |

At `914e152` it kept them with `--seeds 111 --nodes 5`, `--seeds 113 --nodes 3` and `--seeds 112 --nodes 6 --faults LAG_NODE,LAG_CLIENTS,DRAIN,WIPE`,
for 200 s each.

In the 30-minute soak 17 GB were saved, counting retries, into five nodes of 128M:

| Gauge | First half's peak | Last quarter's median |
|---|---|---|
| Disk, every node | 128 MiB | 128 MiB |
| Open files, by node | 89 to 107 | 87 to 89 |
| Resident memory, nodes that were restarted | 215 to 233 MiB | 177 to 202 MiB |
| Resident memory, node 0, never restarted | 230 MiB | 235 MiB; its peak was 239 |

`--overload` with `DRAIN` failed on a limit of that time: the drain stalled because no node had room.
