# Relief and stand-ins on 30 machines

**Question.** On separate two-core machines, with TLS and defaults:

1. Is `starved-only-30` lossless, with a put p99 under 500 ms and no put over 1.5 s?
2. Does `halden-30` still hold at `--scale 1.75`, where healthy nodes are busy enough to be taken for starved?
3. Do stand-ins make `starved-30` lossless through its kill and its freeze?

One host can't answer these. Its nodes share cores, so none has a supply of its own, and 30 nodes with their load need 104 cores.
The smallest cluster that does is the workload's: 30 nodes and 22 machines of load.

After two trials, the same three questions go to the merged code, with three runs each. The load gets four cores a machine, since two were its limit at 1.75.

**Answers,** at `e0965f04`: yes, in three runs of three; no, and neither does 0.9.1 on these machines; in two runs of three, and the third missed by 43 ms.

## Every run

There were three sets of machines. A had 22 two-core machines for the load, B 28, and C 22 of four cores. Compare only within a set. No run had a violation.
The hosts stole 0.06 to 0.13 cores from the median node, but 0.27 in set A's run at 1.75. Set C's runs of a commit have seeds 1, 2 and 3, and its run of 0.9.1 seed 2.

| Workload | Set | Commit | Stand-ins | `ok` | Unsaved puts | p99, ms | Longest, ms | Handovers | Server CPU, ms an event |
|---|---|---|---|---|--:|--:|--:|--:|--:|
| `starved-only-30` | A | `65e0cc02` | Off | Yes | 0 | 629 | 1,870 | 267 | 1.60 |
| | C | `c54e47ce` | On | Yes | 0 | 477 | 1,884 | 71 | 1.49 |
| | C | | On | Yes | 0 | 342 | 860 | 94 | 1.41 |
| | C | `e0965f04` | On | Yes | 0 | 366 | 1,238 | 96 | 1.40 |
| | C | | On | Yes | 0 | 385 | 1,370 | 96 | 1.37 |
| | C | | On | Yes | 0 | 406 | 1,298 | 106 | 1.41 |
| `starved-30` | A | `65e0cc02` | On | No | 11,784 | 1,237 | 5,037 | 590 | 1.88 |
| | B | `aa8299b4` | On | Yes | 0 | 474 | 1,658 | 192 | 1.45 |
| | B | | Off | No | 0 | 490 | 3,089 | 238 | 1.40 |
| | C | `c54e47ce` | On | No | 0 | 762 | 3,216 | 164 | 1.46 |
| | C | | On | Yes | 0 | 529 | 1,313 | 93 | 1.50 |
| | C | `e0965f04` | On | Yes | 0 | 459 | 1,850 | 111 | 1.43 |
| | C | | On | No | 0 | 438 | 2,043 | 126 | 1.39 |
| | C | | On | Yes | 0 | 547 | 1,660 | 136 | 1.49 |
| `halden-30` at 1.75 | A | `65e0cc02` | On | No | 6,973,599 | 5,251 | 6,499 | 641 | 1.76 |
| | B | `aa8299b4` | On | No | 0 | 568 | 3,871 | 109 | 1.11 |
| | B | 0.9.1 | | No | 0 | 624 | 3,604 | 109 | 1.16 |
| | C | `c54e47ce` | On | No | 7,623 | 2,077 | 5,022 | 198 | 1.26 |
| | C | | On | No | 0 | 702 | 2,526 | 97 | 1.11 |
| | C | `e0965f04` | On | No | 0 | 1,375 | 4,420 | 157 | 1.17 |
| | C | | On | No | 14,119 | 1,362 | 5,041 | 123 | 1.19 |
| | C | 0.9.1 | | No | 0 | 852 | 2,643 | 147 | 1.28 |

Two more runs were stopped while their nodes warmed up: one for the newer build, and the third at 1.75, which could no longer change the answer.

## What they showed

- **Set A:** saturated nodes lent groups to each other by the hundred, and to nodes between two thefts. Rulings were 5 to 10 s old. See [the verdict](../decisions/fitness.md) and [rulings](../decisions/rulings.md).
- **Under thieves, what remains is mostly a group with two bad members,** for ranges that were ruled before the second went bad. A starved follower then takes 1.1 to 1.5 s to sync.
  The put of 2,043 ms fell due 0.15 s into the run, where the thefts of two of its group's members and the first burst begin together.
- **At 1.75, 0.11.0 may be worse than 0.9.1.** On set C, three of its four runs had longer waits than 0.9.1's one, and two left puts unsaved. Most slow puts wait in the client or on the way to an owner that counts as fit.
  The cause is not traced. 0.9.1 took 36 s over its repair against 13, and left 66,000 events unclaimed, so repair and workers may now take what puts had.
  Next, try the same without stand-ins, without [claiming ahead](../decisions/claiming-ahead.md), and with one slice a turn for [other owners' entries](../decisions/overload-levels-off.md).
- **The report blames the owner for a put that waited in a saturated client,** as it seems from set B, where the slowest puts were all of the busiest share.
