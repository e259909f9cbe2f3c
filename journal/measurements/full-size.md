# The full load on 340 and 400 nodes

**Questions,** for 0.11.0 (`7f433e82`), with TLS and defaults. Is `halden` lossless on 500 two-core nodes? And on 340?
Only that size can answer, since [the worst of the machines sets the loss](five-hundred-nodes.md).

No more than 500 machines could be had, and the first question takes 762. So only the second was put, with 160 four-core machines for the load. **The answer is no.**

## First on 60 nodes

One run each of `halden-60`, with 30 machines of load. Neither had a violation or an unsaved put.

| Scale | `ok` | Put p99, ms | Longest, ms |
|---|---|--:|--:|
| 1 | No | 368 | 2,132 |
| 1.47, the density of 340 nodes | Yes | 450 | 1,415 |

The longest put spent a second on its way to an owner that counted as fit, and a second on its way back. That node had just taken nine groups.

## On 340

The load counted **108 million of 960 million puts as refused,** and 21.7 of 24 million events as finished.
The check of the records had given no verdict after two minutes, when the machines were given up. The records, some 270 MB, were not kept. So **the run says nothing about wrong answers,** and its slow puts were not counted by cause.

| From second | 0 | 30 | 70 | 110 | 150 |
|---|--:|--:|--:|--:|--:|
| The median node's machine, cores | 1.36 | 0.87 | 1.34 | 1.41 | 1.41 |
| The median load process, cores | 1.15 | 0.33 | 1.15 | 1.76 | 2.10 |
| Its machine's TCP resends a second | 85 | 1 | 45 | 75 | 6,202 |

- The machines were near their limit of about 1.4 cores in the first burst, where the 60 had taken 1.07. From 80 s on, they no longer recovered between bursts.
- Ownership was uneven before the first event: 100 nodes had three groups or fewer, and 75 had 13 to 18. Any verdict or loan makes a node rest for 75 s, also in its warm-up.
- Fit nodes made 12,521 loans.

Three guesses are untested. A client sweeps each of 2,720 waiting groups every 20 ms. A batch gives its credit back after 1 s, even if the whole node is slow. And 0.9.1 withdrew the standing credit while puts waited, which 0.11.0 doesn't.

## A rest in proportion to the trouble

**Question.** Does a shorter rest shorten the waits? Only hosts that really steal time give the brief verdicts that matter.

In `5c4ad6e8` a node rests for twice as long as it was slow, up to 75 s, and a loan adds 4.5 s. That change ran on top of `2e324330`, on another 60 machines, with `halden-60` at `--scale 1.6`.

| Seed | Refused puts, before | After | Put p99 ms, before | After |
|--:|--:|--:|--:|--:|
| 1 | 1,008,172 | 537,848 | 4,268 | 3,889 |
| 2 | 195,191 | 7,921 | 3,377 | 1,657 |
| 3 | 96,942 | 1,086 | 2,968 | 1,617 |

No run was `ok`, and none had a violation. The old build always ran first, and both improved with time, so part of the gain is drift. [Later runs](near-the-limit.md) took this up, and the three guesses too.

## On 500 nodes

**Question,** for 0.13.0 with TLS and defaults. Is `halden` lossless on 500 two-core nodes, now that [ranges leave busy owners](../decisions/busy-owners.md)? If not, what does each slow put wait for?
It takes the 500 nodes and 262 four-core machines of load. The same commands have just run on 30 nodes.

More than 500 machines could again not be had, so that question stays open. **A smaller one:** do 400 nodes carry the whole load? That is a quarter more for each.
The load gets 100 machines of eight cores, as its 640 cores were short in the run on 340.

A first set of those machines was wasted, at 170 core-hours. The command lacked `--nodes 400`, and the machines were ended before its error had been read.

## On 400 nodes

**The answer is no,** for `be418666`. [The manual](../../docs/scale.md#the-full-size) has the figures. The records of all 24 million events were checked, and had no violation.

| Puts that fell due from second | 0 | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 | 180 | 200 | 220 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Unsaved, thousands | 11 | 0.2 | 0 | 57 | 0 | 0.1 | 19 | 248 | 726 | 545 | 602 | 594 |

| Cause, by the report | Puts over 1 s | Unsaved |
|---|--:|--:|
| The owner | 11,009,246 | 182,163 |
| The load's machine | 2,126,117 | 1,169,893 |
| A change of owner, or a node that never answered | 1,830,748 | 1,321,912 |
| A follower | 1,230,081 | 0 |
| A ruling | 536,683 | 128,158 |
| Two bad members | 91,976 | 25 |

- **The nodes did not collapse.** The median machine took 1.0 to 1.1 cores, against 1.4 on 340 nodes. Only 2,994 puts ended `FULL`. The rest ended `NO_MAJORITY` or `UNKNOWN`.
- **One machine of the load did,** from about 145 s, and [never recovered](../bugs/starved-readout-does-not-recover.md). Only five other machines had any put that reached the deadline.
  So most unsaved puts are probably that one's. The report doesn't count them by machine, and charges those whose link was lost to a change of owner.
- Without it the run would still have failed: the median machine's longest put took 3.7 s, and the p99 in bursts was 0.9 to 1.4 s.
- There were 13,067 handovers, as many as on 340 nodes. Now that ranges can leave a busy owner, try a run without loans.

## On 200 nodes, with 0.12.0

`halden-200` saved all of its 128 million puts, in 119 / 350 / 2,021 ms at p50 / p99 / max. The backlog drained at 1.93 times the input, and copies were back after 15 s.
All groups served 326 ms after the kill, and 494 after the freeze. An event took 1.40 ms of server CPU.
