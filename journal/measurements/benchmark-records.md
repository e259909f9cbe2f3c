# What a share of the benchmark records

**Problem.** `halden` makes 24 million events and 960 million fragments on some 200 load machines. Their records have to
be collected in one go, about 60 MB, and still account for every event. A time for each put would be gigabytes, and a
full record of each claim (about 30 bytes) 700 MB.

**Options.**

| | Size | Why not |
|---|---|---|
| Everything, in columns | over 1 GB | Too large |
| Check on each machine, send verdicts | tiny | An event's puts and claims are on different machines, so nothing about fencing or loss can be checked locally |
| Sums or hashes of the finished events | tiny | Says that something is wrong, and not which event |
| Exceptions in full, the ordinary case as one bit | below | Chosen |

**Choice.** The seed fixes every key, size and due time, so a put that was saved needs no entry. A claim that was the
event's first, was complete and intact and ended in an accepted delete or keep needs no times either: it was the first and
the last in its queue, so the mere existence of another claim is a violation. Range reads are planned from the seed too,
so every worker knows which events a scanner will look at, and records those with times.

The first idea for acknowledgements was to list the slow puts. That has no bound in an overload, which is just when the
record matters. A time for each cell of consecutive puts has a fixed size whatever happens, and errs only toward missing
a violation. A run on one machine uses the same code with cells of one put and every event sampled, so there is one checker.

**Measured** on a made-up `halden` history in 200 shares (log-normal put waits around 40 ms, 1% kept):

| Events in a claim | All records | Largest | Reading and checking |
|---|---|---|---|
| 1, the worst case | 58 MB | 317 KB | 3.9 s |
| 8 | 28 MB | 166 KB | 3.7 s |

Making a payload takes one multiplication for 8 bytes: 6.5 GB/s on a core, and 10 GB/s to check. Slices of a random pool
would be as fast, but two fragments could then be equal, or be compressed against each other.

**Faults on the disk.** Copying a live 16 GB disk for `rollback` would take longer than the 5 s until it is needed, and
stopping the node for the copy would be a second fault. So from the chosen instant the node saves what each write replaces,
and the benchmark plays that backwards. For `power_loss`, SIGKILL is not enough even with direct I/O, since the writes
are in the device by then: they are held in the process until the fsync.

**Sockets.** The plan was one JVM for all of `storm`'s 2,000 workers, counting on six or seven links each. Workers that
start together, or chase a backlog, look at most of the 50 nodes (about 35 links each), and a hard limit of 20,000 open
files was gone within a second; the run then hung, with nothing to show the cause. Real workers each have a process, so the
benchmark now runs as many shares as it takes for every client to reach every node, and stops with a message if it still
runs out.

## The exact rules, as of 0.12.0

The load is an open loop: a put's wait runs from when it was due. The client retries a put for 5 s, and a refused fragment
is not sent again. Every fragment's bytes follow from its key and the seed, and every byte that is read is compared.

A run is **lossless** if:

- every first put is `SAVED`, and none waits longer than `readout_memory_ms`;
- no readout has more unacknowledged bytes, giants aside, than it makes in that time at its mean rate (one fragment always fits);
- at `seconds`, under 2 s of events are ready and unclaimed.

It is **ok** if it is lossless and has no violations. With `expect_refusals`, it is ok if it has no violations, some puts
were refused, and an event triggered after the first refusal had all its puts saved.

**Violations** are found from what clients sent and got back:

1. An acknowledged fragment is changed or missing in a read that began later, unless a delete was sent before it ended.
2. A key showed two values, or one that was refused or never put. Or a repeated put got the wrong answer: `FINISHED` and `TOO_LATE` are right
   only a whole retry window after a delete was sent, which is more than the default window [promises](../../docs/promises.md#the-retry-window).
   `UNKNOWN`, `NO_MAJORITY` and `FULL` count as no answer, since an overload may refuse any call. [The audit](../../testing/README.md#the-audit) demands `SAVED` in a full buffer.
3. An event was claimed without all its fragments, before a close or one of its timeouts. Or a fragment that a claim
   called missing got `SAVED`. Or an event was claimed after its delete was accepted, or by a filter after its keep was.
4. An event's tokens didn't rise. Or a claim arrived less than a lease after the previous claim, or its last accepted
   renewal, was sent, with no release or keep sent. Or a read or action that was first sent after a newer claim arrived was
   accepted. Or filters' deletes and keeps were accepted under two tokens, or one got `FINISHED` within 15 s of the delete.
5. After the drain an event with a saved fragment is unfinished, a kept event was not archived intact, or a node is still
   over 5% full after 30 s. A delete or keep counts once it has got `OK`, or a `FINISHED` that rule 4 allows. A delete that a later claim followed never counts, for either rule.

The drain ends when the runs are closed and the cluster says it holds none of their events, or after 30 s without progress
beyond the longest that a worker holds a claim.

## The report's fields, as of 0.12.0

| Field | Meaning |
|---|---|
| `workload`, `seed`, `scale`, `shares` | What was run |
| `clock_error_ms` | The [measured](../decisions/farm.md) difference between the shares' clocks; 0 for one share |
| `ok`, `lossless` | The verdict |
| `violations`, `shortfalls` | Sentences: the first 20 violations of each kind, and any other reason for not being ok |
| `events_triggered`, `events_finished`, `events_per_s` | Counts, and the mean rate of the trigger. A kept event is finished once archived |
| `lossless_rate`, `trials` | With `--find-max`: the best `events_per_s`, and each scale tried |
| `refused_puts`, `unknown_puts`, `unsaved_puts` | First puts that were refused, those left in doubt, and both by answer |
| `put_ms`, `put_ms_outside_faults` | `{p50, p99, max}`. The second leaves out the seconds from just before each fault to 5 s after its end |
| `send_lag_ms` | How late the puts were sent: the part of `put_ms` that the load generator caused |
| `longest_put_stall_ms` | The longest that a readout had puts out and got no answer to any |
| `readout_memory_used` | The most unacknowledged bytes of a readout, as a multiple of what is lossless |
| `retries`, `conflicts`, `range_reads`, `failed_range_reads`, `claims` | How many were made |
| `stale_actions_rejected`, `leases_lost` | `STALE_TOKEN` answers, and claims that got one though their worker hadn't paused |
| `ready_to_claim_ms` | From an event's last acknowledgement to its first claim's arrival |
| `backlog_at_end` | Events ready and unclaimed at `seconds` |
| `drain_events_per_s` | Deletes and keeps a second while workers had a backlog of over 0.5 s of events; null if they never had |
| `younger_than_oldest_ms` | In such a backlog, how much later a claimed event was ready than the oldest one waiting. An event waits until its claim arrives; one whose first claim was lost with a node is left out |
| `server_cpu_ms_per_event`, `client_cpu_ms_per_event`, `server_cpu_busiest_over_median` | User plus system time until the drain's end. The clients' includes making and checking the bytes |
| `disk_bytes_per_payload_byte`, `node_rss_mb_max` | From the operating system. The first is a little over 2 while the farm keeps up, and about 3 if every fragment gets its late copy |
| `claims_busiest_over_mean`, `stored_busiest_over_mean` | Claim requests served per node, and bytes stored when the buffer was fullest |
| `repair_s`, `lacking_copies` | The longest time from a node's loss until every group had all its copies. Null if none was lost, or if one was still lacking 30 s after the drain, as the second tells |
| `elections`, `final_fill_percent` | Elections won in all groups, and the fill level of the fullest node after the drain |
| `put_causes` | Every first put that waited over 1 s (`slow`) or is `unsaved`, by [its cause](causes-of-slow-puts.md), and there `by_second` and `by_node` |
| `slow_puts`, `longest_put_ms_by_share` | The ten worst puts of 200 ms or more, [in a sentence each](../../docs/monitoring.md#slow-puts), with the load generator's lateness and the machines' stolen time. One put stands for all that first went to its node within 5 s |
| `failovers` | For each fault: how many `groups` lost their owner or majority, how many were `elected`, and `served_ms` `{p50, p90, max}` from the fault until they served. `over_s` is when its nodes were back, or listened again. `normal_after_s` runs from then until no put is unsaved and each second's p99 is under 1 s |
| `handovers`, `false_elections`, `first_false_elections` | Elections that the owner asked for, and the others that no fault explains, with sentences for ten |
| `turn_cpu_ms` | Processor time of a turn of the nodes' loops, rounded down: `p999` over all nodes, `worst_p999` of one, and `max`, which stops at 100 |
| `faults`, `node_deaths` | What was done to which node, and nodes that exited by themselves |
| `overload` | If the first run has a burst and an unsaved put: `finished_per_s` in its first burst, `saved_in_complete_percent` of the fragments saved from that put on, and `recovery_s` from the burst's end until the last unsaved put was due |
| `timeline` | For each `second`: events `triggered` and `finished`, `put_ms` of the puts then due and how many stayed `unsaved`, and the `backlog` |
| `machines` | For each node, when its `fitness` changed, and for each second its `weight` and the `stolen_percent` of one core. Shares have the last |

## What the records can't show, as of 0.12.0

One share records every event with exact times, up to 2 million events. Past that, or past 30,000 to 90,000 events with several shares,
records keep to [one or two bytes an event](benchmark-records.md). Every byte is still compared and every event accounted for, but:

- An event's first claim, if it is complete, read intact and ended by its holder, is one bit. A second claim in that queue is still a
  violation, but a keep's token is not compared with the archiver's.
- Consecutive puts of a readout share their latest time of acknowledgement. A range read just before that time may lack one unnoticed.
- `ready_to_claim_ms`, the backlog and the drain rate come from a sample of some 30,000 events or more.
- With over 16 shares, the timeline's waits and `put_ms_outside_faults` are rounded up by as much as 6%.

No record shows a claim whose reply was lost, or a fault that no client's call ran into.
