# Rulings: when to ask, and what it costs

[Stand-ins](stand-ins.md) need a ruling on every range. A ruling that is made early strands its range if the group then fails. One that is made late holds up a put.
[The manual](../../server/rulings.md) has the rules. This is how the policy came about.

## When to ask

| Option | Result |
|---|---|
| Ask for the next range as the last one begins (`dbcafdf0`) | Good on 12 nodes, where a round takes 1 s. On 30 machines it takes 5 s, so rulings were up to 10 s old. A range went to a group whose owner was starved by then, and ranges due 2.5 s after a freeze were stranded. A new owner had no ruling |
| Ask a second before the range is due (`aa001850`), chosen | A node's groups are spread over the round, so their puts show the run's pace. New owners ask in time too |

The first plan doubled the span whenever a group asked twice in half a second. But a slot's place is drawn anew in each round, so at one round a second that happens one time in eight.
It now takes three asks in 400 ms. With 2 s in place of 400 ms, `StandInScenarioTest` strands too much at three of its four rates.

## Who yields

- The first plan had every owner tell its stand-in regularly whether it is fit. Now the condition goes with each message, and a stand-in pings a home only when a range is wanted. An idle run costs two pings a group every 30 s, which keep the links open.
- Fit and unfit are too few grades. With two of 12 nodes dead, nearly half of the stand-ins have a dead member, and must still take over from a home that has two.
- At first one slow follower made a group yield. That was a wrong guess: it gets no payloads anyway. With 7 of 30 nodes starved in turn, over half of the groups have such a member.
- At first any lack of a ruling excused a put's wait in its client from the node's load. In an overload clients ask about ranges far ahead, which would have hidden the overload. Now only a silent or slow other group excuses it.
- A fit home asks one judge, and the other only if that is late. Asking both would double the entries.

These went in together with the new timing, or before any measurement, so none was measured by itself.

## Cost

Twelve nodes on 16 cores of a quiet machine, 8 fragments of 512 bytes an event, 25 s, without and with stand-ins in turn. *Bursts* is 10,000 events/s, doubled for a quarter of the time.
*Jumps* is 6,000 events/s, with numbers that jump by 2^24 every 5 s. The two ran side by side. Figures are medians, with the range.

| Build | Load | Server CPU ms an event, without | With | Put p99 ms, without | With |
|---|---|---|---|---|---|
| First, 3 runs | Bursts | 0.442 (0.435-0.492) | 0.476 (0.470-0.502) | 17.0 (16.4-26.6) | 20.3 (19.8-23.6) |
| | Jumps | 0.631 (0.618-0.691) | 0.675 (0.669-0.717) | 17.8 (16.0-26.7) | 21.0 (20.4-26.6) |
| `aa001850`, 4 runs | Bursts | 0.438 (0.427-0.452) | 0.462 (0.453-0.466) | 19.1 (18.4-24.5) | 22.3 (20.9-22.9) |
| | Jumps | 0.623 (0.612-0.647) | 0.666 (0.657-0.672) | 20.7 (18.4-25.8) | 20.7 (18.0-21.3) |

**That misses the aim of 5% of the CPU and 10% of the p99:** it is 6 to 7%, and 0 to 17%. No put with jumps took over 80 ms.

The guess was that most of the first 8% was the compiler, since the warm-up had no judges. Giving it a run with judges gained 2 points at most, which is within the noise.
The rest is probably the entry itself: at these rates nearly every range has its own. It was not profiled.

Real ranges are far larger. One pair of `starved-30` runs on 30 machines, at `aa8299b4`, gave 1.396 against 1.450 ms an event, a p99 of 490 against 474 ms, and a longest put of 3.1 against 1.7 s.

### Asking together

Each ruling made three nodes sync. Groups now ask at multiples of 400 ms, for up to two ranges, so that rulings share those syncs.
`3346f943` has the trial: *Bursts* for 24 s, two clusters side by side, three runs each.

| Rulings | Cores | Server CPU ms an event | Put p99 ms |
|---|---|---|---|
| No stand-ins | 0-15 | 0.329 (0.324-0.362) | 24 (21-31) |
| **Asked together** | 0-15 | 0.335 (0.323-0.336) | 32 (24-40) |
| Each by itself | 16-31 | 0.344 (0.340-0.375) | 102 (64-106) |
| One for the whole run, as a floor | 16-31 | 0.339 (0.327-0.343) | 81 (50-81) |

**The trial is flawed.** The sides were not swapped, and the second has a long tail even with next to no rulings. So only rows on the same cores compare.
Asked together, stand-ins cost 2% of the CPU, which is within the noise. What the change gains by itself is not shown, and **neither is the aim for the p99.**

Not tried: a calendar at the controller, and letting a ruling wait for the judge's next put.

## What is stranded

`two-dead` with seeds 1 to 10, at `aa001850`: no violation, and 1,024 to 3,584 of 1.92 million puts unsaved, which is two to seven ranges. All fell due within 2 s of the kill.

## Checks

All 578 seeds with judges among the first 2,000 passed at `212e7ecd`. In 170 a range left an unfit home, and in 101 a silent one.
No seed reaches the cap or a salvage, so those have scenarios.

## How far to rule

Until 0.15.0 a span doubled whenever its group asked often, and the lead was fixed. The first [ended stand-ins](../bugs/far-numbers-end-stand-ins.md) after any batch of far numbers, and the second [stalled slow nodes](../bugs/kill-stalls-seven-starved-nodes.md).
The two errors are not alike: too short a span costs a put one wait, and too long a one can't be taken back. So every doubt now goes the short way.

| Option | Verdict |
|---|---|
| Double once for each batch | A trial still failed with 16 series |
| The run's highest number gives the pace | It knows nothing of lower series |
| **Sort a slot's rounds into rising series** | Chosen. Each round continues the nearest series below it |

A series counts its steps a second. It takes each for one round, unless four windows of 250 ms all show longer ones, and it has made 32 since any new series began. Hashed numbers begin new ones all the time, so they never pass.
Scattered rounds have an allowance, since [a ruling for each](../bugs/a-ruling-for-each-scattered-event.md) collapsed a cluster.
The node's pace stays for runs whose rounds take seconds.

The lead is three times the node's longest ruling of the last few seconds. A fixed one of 2 s did as well on slow nodes, but strands three times as much on all others.

## The policy, as of 0.12.0

No safety rests on this. Each message gives its group's `Condition`: fit, degraded, over 80% full, slow or stopped.

1. Every 400 ms a group asks for its slot's ranges that are due within a second, by the pace of all its node's groups (`RunPaces`). Its span doubles while it asks often and shrinks otherwise, so it lasts about a second at most (`SpanWidth`).
2. The home asks its stand-in. A fit home asks the referee too after 150 ms, or at once if a put waits. An unfit one does so after 400 ms.
3. The stand-in seeks AWAY if its condition is better than the home's, and the referee answers. Otherwise it rules HOME. A home that is silent for 400 ms counts as stopped.
4. A put that finds no ruling waits for up to 600 ms, which doesn't count as load (`UnruledPuts`). A client's question without payload starts the same search.

A group stores up to 32,768 spans, or fewer on small nodes. It then rules HOME on all the rest of the slot that has most.
A group that has no room for a new run still rules in it, by the map.
