# Ranges leave a busy owner

**Question.** 0.12.0 failed `starved-30` on [machines where 0.11.0's rules passed](../measurements/near-the-limit.md). Is its shorter rest the cause, and what do the longest puts wait for?
One host can't say, since its nodes share their cores. The smallest cluster that can is the workload's: 30 two-core nodes, and 22 four-core machines of load.

**The rest was a wrong guess.** With a flat 75 s the runs were no better. Many of the longest puts waited at an owner that was fit but saturated.
It counted as healthy, so it even took ranges as a stand-in. And a range that did leave a slow home was first sent there by all 400 readouts.

## What was tried

| Build | Change |
|---|---|
| A, `3c06cb7d` | A group is *busy* from a wait of 180 ms at its owner or its followers, and yields to one that isn't. Readouts hear of a move once it is ruled |
| B, `26090a21` | And rulings are sought 600 ms ahead, not 1,000. An unfit owner resigns once commits take 250 ms, not 1,500 |
| C, `a1ae81df` | In place of that grade, the two owners' waits are compared. A node counts the ranges that it has agreed to take |
| D, `e8a3264d` | Readouts get a forecast when the stand-in decides, two commits sooner. It only chooses which group they try first |
| **E, `be418666`, chosen** | Followers' waits count again, and no range goes to a group in worse condition |

## Every run

All had the same machines, but for one that was replaced before the last four. None had a violation. A run is `ok` if its longest put is under 2 s.

| Workload | Build | Seed | Put p99, ms | Longest | Puts over 1 s | Of them at the owner |
|---|---|--:|--:|--:|--:|--:|
| `starved-30` | 0.12.0 | 1 | 650 | 1,907 | 68,584 | 20,560 |
| | | 2 | 1,037 | 3,905 | 208,938 | 109,092 |
| | Flat rest, `789a480e` | 1 | 786 | 4,017 | 97,893 | 39,336 |
| | | 2 | 634 | 3,979 | 83,331 | 24,627 |
| | A, busy for 10 s | 2 | 591 | 2,515 | 45,722 | 5,461 |
| | A, for 1 s | 2 | 577 | 2,654 | 50,258 | 2,755 |
| | B | 2 | 585 | 1,657 | 35,409 | 15,551 |
| | B, from 120 ms | 1 | 527 | 1,733 | 21,766 | 3,577 |
| | C | 2 | 781 | 3,569 | 106,554 | 21,114 |
| | C, margin of 100 ms | 1 | 596 | 3,077 | 49,795 | 4,425 |
| | D | 2 | 724 | 3,544 | 98,393 | 20,761 |
| | **E** | 1 | 441 | 2,535 | 23,566 | 0 |
| | | 2 | 597 | 2,975 | 49,653 | 3,724 |
| | E, with a machine lost beforehand | 3 | 590 | 5,066; **4,779 in doubt** | 43,108 | 8,618 |
| `starved-only-30` | D | 1 | 494 | 1,939 | 44,211 | 16,818 |
| | **E** | 1 | 558 | 1,401 | 35,922 | 12,216 |
| | | 2 | 581 | 1,585 | 32,416 | 9,116 |
| | | 3 | 496 | 2,191 | 34,152 | 9,124 |
| `halden-30` at 1.75 | 0.12.0 | 1 | 705 | 1,999.5 | 86,165 | 75,719 |
| | | 2 | 1,122 | 4,533 | 412,892 | 267,653 |
| | Flat rest | 1 | 1,231 | 4,405 | 516,617 | 416,721 |
| | A, for 1 s | 1 | 1,318 | 3,206 | 824,124 | 695,756 |
| | A, for 10 s | 1 | 1,109 | 2,696 | 517,478 | 480,092 |
| | B, from 120 ms | 1 | 1,357 | 4,358 | 982,578 | 892,090 |
| | C | 1 | 809 | 2,826 | 134,255 | 111,145 |
| | D | 2 | 929 | 2,535 | 244,239 | 226,287 |
| | **E** | 1 | 1,714 | 5,029; **12,376 unsaved** | 1,083,989 | 886,460 |

## What they show

- Beside starved nodes, E has about a third of the slow puts that 0.12.0 has. B's longest puts were shorter still.
- **A and B herd near the limit.** A node that looks idle for a moment takes three ranges at once, and then holds them up for 2 s. That is why they lost.
- **E's one run at 1.75 was the worst of all, and is not explained.** Its traces and stolen time were not kept. It may be the machines, or E may do worse there than C and D. Let D and E take turns next.
- The longest puts are now mostly in groups with a dead member and a starved one. Up to three ranges then wait for one follower that has a third of a core.
- B's two changes were not run apart on machines. In the model, the earlier resignation cut the longest put in five cases of 24, by up to 1 s, and raised it in two, by under 60 ms. In one of four earlier cases it doubled it. No test fails without it.

## Costs

- On very slow nodes the later rulings [leave more puts unsaved](../bugs/kill-stalls-seven-starved-nodes.md).
- By reading, a distant controller now resigns from 250 ms of lag. Its successor times a dead node's silence afresh, which delays a repair.
- Groups ask every 200 ms, not 400, so fewer rulings share a sync. Server CPU on these machines stayed within the runs' spread.
