# Work follows speed

**Problem.** On 340 machines the late puts waited at nodes with 0.6 of the median's speed. Without loans, 15 machines no longer saved their first burst.

**Decision.** A slower home keeps a share of its ranges, and its stand-ins take the rest. The share is the cube of the ratio of their times for a range. That time is the intake's: 16 MiB over the save rate, and half the time of the readouts' backlog.

## Why the old rule failed

A stand-in took a range if its puts were 180 ms quicker. With quick commits that evened a simulated cluster out well. `FlowModel`'s `SLOW_MACHINES` has slow ones, as busy machines do, and its trace showed three faults:

1. Ranges are then ruled about 3 s ahead. A home gave up all or none, so it was idle and swamped in turn.
2. A node's awaited guests also counted against its own ranges. So quick nodes passed those on, even to the slow ones. Among equal nodes, stand-ins agreed to 346 moves for 760 ranges.
3. A stand-in that had proposed HOME could still agree, and misled the readouts. Over half of the agreed moves ended at home: 273 of 484.

## What was tried

Fifteen simulated nodes, three at 0.6 of the others' speed and one at a third. The figures are puts that took over 1 s, of 76,000, with one run for each seed. Runs of one design differ by up to a factor of two.

| Design | Seed 1 | 2 | 3 |
|---|--:|--:|--:|
| The old rule | 4,800 | 5,976 | 5,949 |
| It, with one decision for each range, and 1 s of patience with the referee | 3,451 | | |
| Backlog time, times the ranges that were lately booked | 5,727 to 7,387 | | |
| A share by backlog time alone | 4,894 | | |
| All or nothing, by save rate and backlog; followers by that too | 1,473 | | |
| A share by save rate and backlog; followers by that too | 2,309 | 1,481 | 1,754 |
| The same; followers by backlog time | | 1,493 | 3,072 |
| The same; followers by their waits, as before | 1,165 | 629 | 1,089 |
| With the rate's term for 8 MiB, and for 16 | | 2,713; 1,000 | 1,553; 1,078 |
| **16 MiB, with the judges' old patience** | | 1,169 | 1,862 |

- **The rate is what gains.** It is known before a burst, while a backlog shows too late for a ruling. On 15 machines it was steady too: about 65 MB/s on a quick one, and 33 on a slow one.
- **Followers still go by their waits.** The intake's measure lost all five pairs. The guess is that it says little of a follower, which reads entries ahead of its own puts.
- **Bookings came in clumps** whenever the lead grew, and that noise hid the speeds.
- **More patience with judges** saved a few moves, and prolonged the stall after a kill in `LateRulingsScenarioTest`. Over ten seeds its median was 2.6 s before, 6.4 s with it, and 3.0 s now. A guest must count for a whole put's time there too.
- **The rate alone is junk for small puts** on slow links, where it only shows their number. So its term is at most twice a put's usual time.
- All or nothing did no worse in its one run. But a home without ranges would never renew its rate.

In the second burst the slow nodes were then 70 to 98% busy, and the others about 75%. On equal nodes few ranges move (28, in a near variant), and the longest put fell from 1.2 to 0.9 s.

## On real processes

`tools/tunnel-bench` with ten two-core nodes, `--slow 6 2.6 2.6`, 400 readouts and bursts of 5,200 events/s, before the judges' patience was put back:

| | Whole, of 70,200 | Put p99, s | Seconds that the cores waited for their host |
|---|--:|--:|--:|
| `9e884edb` | 60,061; 50,722 | 5.0; 4.1 | 87; 50 |
| `1aa059ed` | 70,200; 70,120 | 2.2; 2.1 | 2; 5 |

**That proves nothing,** since the host robbed just the older build's runs. A first run of each was cut off before it ended. None was `ok`.

## Left to do

- A robbed node keeps the ranges that were ruled before. A lead of two rulings, and not three, didn't help in the model.
- With ranges four times as large, the model's longest puts take 3.6 to 4.0 s. A larger term for the rate changed nothing.
