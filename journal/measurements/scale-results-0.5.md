# Results on separate machines, for 0.5.0

Nodes had 2 virtual cores, and the load's machines 4. Each figure is from one run. Links were authenticated, without TLS unless a column says so.
[Scale](../../docs/scale.md) has the present figures.

## The detector's load

Each workload has all 400 readouts, and gives each node 200 events/s, twice that in bursts. It lasts 80 s: the farm starts at 20 s, a node is
killed at 22 s, and another is frozen from 42 to 57 s. `halden` itself, which lasts 240 s, has not been completed on 500 machines.

| | 60 nodes | 60, with TLS | 200 nodes | 500 nodes | Target |
|---|---|---|---|---|---|
| Workload | `halden-60` | `halden-60` | `halden-200` | `halden-80s` | |
| Commit; load machines | near `10c0935`; 24 | `98ee78c`; 24 | `10c0935`; 80 | `5404b05`; 200 | |
| Verdict | `ok` | **not lossless** | **not lossless** | **not lossless** | `ok` |
| Events, all finished; no violation | 960,000 | 960,000 | 3,200,000 | 8,000,000 | |
| Puts refused or left in doubt | 0 | 0 | 0 | **24,885** | 0 |
| Put wait p50 / p99 / max, ms | 149 / 550 / 1,500 | 187 / 823 / **4,695** | 149 / 550 / **2,220** | 171 / 641 / **5,208** | max 2,000 |
| Longest put outside the faults, ms | **1,376** | **1,573** | **2,220** | **5,208** | 1,000 |
| The backlog's drain over the input | 1.42 | **1.27** | 1.44 | **1.33** | 1.4 |
| Server CPU, ms an event | 1.68 | 2.11 | 1.55 | 1.65 | flat within 1.15 |
| The median node's whole machine, cores | 0.98 | 1.09 | 0.94 | 1.06 | |
| Busiest node's CPU over the median | 1.28 | 1.33 | 1.45 | 1.42 | 1.5 |
| Its claim requests over the mean | 1.27 | 1.32 | 1.35 | 1.33 | 2 |
| A claim's age behind the oldest ready event, p99, s | **10.5** | **8.9** | **7.5** | **10.5** | 2 |
| From the kill to full copies, s | 36 | 36 | 18 | 36 | 60 |
| Leases lost to failover | 0 | 0 | 0 | **3** | 0 |

Bold figures miss their target. The `ok` run is the last of four on 60 nodes, each with newer code; it has not been repeated. All but the TLS
run had an extra log line each second.

![Rate, wait and backlog on 500 nodes](scale-timeline-0.5.svg)

`tools/plot-timeline` draws this from a report. What stands between these runs and `ok`:

- **Starved readout machines.** At 500 nodes, every refusal and every wait over 4 s was on two of the 200 load machines, whose hosts took about
  two of their four cores.
- **Slow nodes in a burst.** A node that gets half a core [hands its groups over](../../docs/architecture.md#a-slow-node), but its puts wait 2 to 4 s
  meanwhile. Every load machine saw a wait over 2 s at 500 nodes, most likely for that reason, and one such node set the longest wait at 200.
- **TLS** costs a quarter more server CPU. One group was 2.5 s without an owner after the kill, and 4 s of events were still waiting at the end.
- **Claim order** is far from its target at every size.

## Grey failures

`halden-60` ran at `98ee78c` with readouts that take turns of 200 events, and other faults: one node cut off from its peers only for 12 s, from
the first burst on; one disk held to 45 operations a second for 12 s, from the second; and one node rolled back at 59 s. Every put was saved, with no
violation and no lost lease. It was **not lossless**, as the longest put took 2,284 ms; p99 was 590 ms.

## Power cuts

At `9e033c5`, five nodes took the load of `faults` for 115 s through a power cut of one, two of all five, and a last one of a node that stayed down. There was no
violation, and no lease was lost. During a cut of one node, no put waited over 1.1 s. After a cut of all, with 4 s off, waits were back to normal within 16 s.

## Steady load

`flat-60` cut to 20 nodes, at 4,000 events/s. The *bare pipeline* only moves, copies and syncs the same bytes, with three copies.

| | 0.4.0, cold | `6db0b62` | Bare pipeline |
|---|---|---|---|
| Server CPU, ms an event | 3.33 | 2.40 | 0.79 |
| The median node's whole machine, cores | 1.38 | 1.12 | 0.75 |
| Put p99, ms | not lossless | 224 | 117 |

Near `10c0935`, `control-60` took 0.76 ms an event, against a target of 0.5, and its put p99 was 47 ms.
