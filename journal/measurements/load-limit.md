# The load generator says when it is the limit

**Problem.** Offered more than it could make, the benchmark hung and ignored SIGTERM. It did so with 20,000 events/s of tiny fragments, two cores and `-Xmx600m`.

**Cause.** Unanswered puts filled the heap, at about 200 bytes each besides the value. The parallel collector then ran one full collection after another, of 220 to 400 ms,
and threw no `OutOfMemoryError`. With its adaptive sizing off it hardly grew the heap either: it stayed at 2.2 of the 4 GB allowed.

| Tried | Result |
|---|---|
| Stop once a collection leaves the old generation 90% full (`LoadLimit`, in history) | Passed its test, and still hung at 40,000 events/s of `steady`. By then no thread gets to run |
| Count the unanswered bytes, and stop at three quarters of the room left after the set-up (`HeapLimit`) | Chosen |

A generator that is short of processor is stopped too (`LagLimit`), but only after 10 s behind the trigger. So a machine that froze once still gives a report.
SIGTERM in an overload now ends it in 12 s, for which the clients wait for their unanswered puts.

## What it carries

Single runs of 15 s on 12 nodes, on one host of 32 AMD EPYC cores with files in memory.

| Workload | Clients' CPU an event | Send lag, p99 | |
|---|---|---|---|
| `small` without its kill: 40,000 events/s, and twice that in the burst | 147 µs | 9 ms | `ok` |
| The same, with a histogram of waits for each thread | 130 µs, or under 6 cores | 4 ms | `ok` |
| `steady` at 30,000 events/s | 348 µs | 586 ms | The nodes shed 59% of the puts. No thread of the readouts or workers took over half a core |

In a profile of the Java code, the benchmark's own is a fifth to a quarter of the load's process. The rest is the client library.

## What each fault does, as of 0.12.0

`target` is `any` (the default, drawn from the seed), `busiest` (most put bytes in the last second) or `controller` (its
leader). Nodes that are suffering no other fault come first. `"nodes": [3, 7]` names the targets, counted from 0. Without `for_s` a fault is for good.
With `"whole_server": true`, `target` and `count` go by servers, and the fault hits all their nodes at once.

| `do` | What happens |
|---|---|
| `kill` | SIGKILL, and a restart on the same disk |
| `pause` | SIGSTOP, then SIGCONT |
| `isolate` | Frames to and from other nodes are dropped, while clients still reach it. Links that lost frames are reset afterwards |
| `power_loss` | As `kill`, and what it wrote without an fsync is gone. Nodes that it may hit hold their writes in memory until the fsync, and the target's fsyncs hang for its last 50 ms |
| `wipe` | Killed, and restarted with an empty disk. This and the next two need `for_s` |
| `rollback` | Killed, and restarted with its disk as it was 5 s before `at_s`, which is when the target is chosen |
| `corrupt` | Killed, and restarted with five bytes flipped among its last 256 synced writes |
| `slow_disk` | Each fsync takes 200 ms |
| `slow_cpu` | The node is stopped for 10 ms of every 20. With `"cores": 0.5` it is held to that much processor time instead. At `at_s` 0 and for good, it begins before the warm-up |
| `steal` | A real-time thread takes `share` (0.5) of every 10 ms on each core of the `nodes`, which needs root. It does so for `on_s` (all) of every `period_s` (20), and `stagger_s` (0) later from one node to the next. On one host these nodes get cores of their own, out of the benchmark's, and the thief's time counts as the clients' |

`isolate`, `power_loss`, `rollback`, `corrupt` and `slow_disk` need means inside the node, which `evbuf node` lacks.
Only the nodes that such a fault may hit get them: a few for `any`, and all for the other targets.

## The generator's limits, and the standard workloads, as of 0.12.0

If the load generator is the limit, it says so and exits with 2: when it stays more than `readout_memory_ms` behind the trigger for 10 s, or unanswered
puts fill its heap. `--find-max` lists such a trial, and searches below it.

If its clients could need more sockets than `ulimit -Hn` allows, it runs them as [shares](../decisions/farm.md) in several processes.

| Standard workload | What it shows |
|---|---|
| `steady`, `quiet` | The cost of the plain job, and of many clients to nearly idle nodes |
| `main` | Bursts, a late farm, paused workers and a node killed in a burst: the lossless rate |
| `faults` | One after another, every fault above |
| `full`, `majority` | Explicit refusals, and recovery unaided |
| `overload` | 30 s of more than the cluster can do, if scaled to that, and then a third of it |
| `storm` | 2,000 workers on 50 nodes |
| `deep` | The loss of a node that holds 10 GB and thousands of leases |
| `halden` | The full size: 500 nodes, 100,000 events/s |
| `starved-30`, `starved-only-30` | `halden-30` while seven nodes in turn lose 80% of their cores; the second without the kill and the freeze |
| `small`, `large`, `two-dead` | Small and large fragments; two nodes lost |
| `halden-30`, `halden-60`, `halden-200`, `halden-80s`, `flat-60`, `control-60`, `steady-6`, `sparse-30`, `single-30`, `failovers-30`, `failovers-10`, `thousand`, `ten-minutes-5` | Sized for [separate machines](../../testing/benchmark.md#many-machines) |
| `halden-10`, `steady-16` | Sized for [modelled machines](../decisions/farm.md) on 32 cores |
