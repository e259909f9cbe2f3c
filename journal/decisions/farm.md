# The farm: agents and a coordinator

**Problem.** The last run on 500 nodes was lost to its procedure. The script chose fixed victims, knew four faults, and learned
of a failed share or an unreachable node only from a spoilt run.

**Choice.** Each machine runs an agent, and one coordinates by fixed signals. So the benchmark's own fault injector, workload
reader and share processes serve one machine and many alike. Growing the script would have written each of them twice.

**Found on the way.** When a cluster lost its controller, share 0 couldn't announce the drain's end through it, and the other
share waited 128 s. The coordinator now carries that word.

**Size.** A made-up history of `halden` (24 million events, 260 shares) has records of 52 to 198 KB. Two cores check it in 7 s.

**The load generator's cost.** In one profile, at 1,500 events/s with 80 readouts and no TLS, the benchmark's own code took 13% of
the generator's processor time, compiling apart. The rest was the client library and the kernel, with 22% in writing to sockets.
So its code was left as it is. Its heap is now touched beforehand on one machine too; that gain has not been timed.

[A later entry](../measurements/measuring-where-time-goes.md#ending-a-run-that-has-failed) changed what a failed share does to a run.

## The steps of a run, shares and modelled machines, as of 0.12.0

For [`tools/farm`](../../testing/benchmark.md#many-machines), `hosts.txt` lists `HOST` or `HOST:PORT`, between spaces, commas or lines, and `#` begins a comment. The port is 7400 by default.
A repeated host counts once, and so does a line with an address and its names.
The first hosts become nodes, and the rest make the load. The first of those also coordinates, on its port, by fixed signals that carry no commands.

1. The nodes start and warm up. Meanwhile the load's machines are tested for 10 s, and each gets a share that fits its speed.
   Up to a tenth of them may be missing.
2. Every machine of the load connects to every node, and keeps those paths in use. One node that fails this counts as dead.
   If more do, the run doesn't begin, and the pairs are named.
3. The cluster forms, and the load runs once all nodes are warm. If a share fails, every machine stops at once.
4. Every machine removes its data and returns. The coordinator prints the report, and exits as `bench` does. The others exit with 0, or 2 after a failure.

The coordinator's `--out` has `farm.log`, `report.json` and all records. Every other machine's has only its log, in at most 40 KB.

| Command | What it does |
|---|---|
| `run` | As above. It first ends any earlier run that uses `--data`. It also takes `--nodes N`, `--scale X` (which never lessens the capacity), `--seed N`, `--wait-s S`, `--no-warmup` and `--evbuf PATH`. `--every-s S` adds the machines' CPU, stolen time and packets for each such period |
| `stop --data DIR` | Ends this machine's part, and removes its data. On a machine of the load, that ends the whole run |
| `report DIR` | Checks the records again, from the coordinator's `--out`. It takes `--every-s` and `--evbuf` |

These commands load a cluster of your own. Its faults are then up to you, and are looked for within 1 s of `at_s`.

| Command | What it does |
|---|---|
| `bench WORKLOAD --connect SEEDS --share I/N` | Runs one Nth of the clients, and writes a record to `--history`, or the current folder. It needs the operator's `--credentials` |
| `bench sample PID... --address HOST:PORT,...` | Beside nodes, notes their CPU, disk and memory until they end. Without it those figures are null |
| `bench merge DIR` | Joins the records, checks them and reports |

Shares talk only through the cluster, where share 0 opens the runs and announces the start: 24 s after it is ready, so start it
last, or at `--start-at EPOCH_S` by the first node's clock. A share that isn't connected 16 s before the start misses the warm-up.
`--run-offset N` is added to the run numbers, since a cluster takes each only once.

Clocks need agree only within a few seconds. Each share compares its own with the nodes', and the merge widens every comparison of times
by the most that two shares can have differed, or by `--clock-error-ms` if that is more.

`tools/tunnel-bench` models small machines on one quiet Linux host, as root. Each node gets its own cores and network namespace, and every packet costs
those cores 17 µs and 1.6 ns a byte, as a software network does. The load runs on the other cores, and the disks are in memory.

    tools/tunnel-bench workloads/steady-16.json                            # One core a node
    tools/tunnel-bench workloads/halden-10.json --cores 2 --slow 2.6 2     # Two nodes pay that many times as much

It runs `tools/farm` on them, with TLS unless given `--no-tls`. `--repeat N` makes so many runs, and alternates between the builds that
`--evbuf` names. A pipeline that only moves and syncs the bytes took
within 3% of a core of what it took on real one-core machines.
