# A busy node's credit follows its log

**Problem.** The model finished 89% of its capacity in [an overload](overload-levels-off.md), and real nodes far less.
Three real nodes on one shared core, offered 2,400 events/s, finished 85 a second, and none in the last 8 s of 32.

## Causes

Each node printed its queues every 2 s. `bf2af638` has that trace, the switches and the scripts.

1. **The credit was seconds of work.** 24 MB, and 256 KB for each of 40 readouts, is 34 MB. These nodes saved 15 to 30 MB/s, with only 2 to 10 MB in the log.
   A client asks about a batch after 3 s, on the link that its payloads fill. So puts ran into their deadlines, each readout's for other events.
2. **A range couldn't be shed once any readout's put waited in the node.** The light readouts are ahead, so theirs nearly always did.
3. **Workers yielded again and again.** With few whole events they seemed content, which began another 7 s of yielding.

The model has eight readouts and quick nodes, so it showed none of this. With 40 readouts and a fifth of the speed it collapses too.

## The changes

- A busy node gives less credit. In the next two tables it gave no standing credit, and shared out twice what it had uncommitted. [That was replaced](#as-chosen).
- An event can be shed until it enters the log.
- Workers don't yield to an overloaded node's puts.

| That model at 1,040 events/s for 30 s; one seed | Finished a second | Saved fragments in whole events, % |
|---|--:|--:|
| Before | 115 | 16 |
| No standing credit when busy | 162 | 46 |
| Shedding what waits | 140 | 51 |
| That, and shedding any arrived put that is 2 s old | 171 | 64 |
| The same, and no yielding | 154 | 40 |
| **All three changes** | 306 | 92 |
| Those, and shedding arrived puts | 297 | 92 |

The smaller share was not measured alone. Shedding arrived puts adds nothing, and was left out.

## On real nodes

**The collapse of slow nodes is gone. The aim of 90% is still missed, and quick nodes gained nothing.**
Clusters of three ran side by side on 32 EPYC cores for 28 s, with files in memory, no TLS, 40 readouts, and 8 workers of 256 slots. Each figure is one run. None had a violation.
*One window* is the three changes without `PutWindow`: claims under way count against the puts' 24 MB instead. It did no better, and was left out.

| Nodes | Capacity | Offered | Finished a second, before | After | One window |
|---|---|--:|--:|--:|--:|
| All on one core of a busy machine, for 32 s | Under 1,400 | 2,400, with a profiler | 85 | 937 | |
| | | 2,800 | 146 | 798 | 666 |
| A core each | Held 4,000 and not 5,000 | 5,000 | | 2,217 | |
| | | 6,000 | | 2,288 | |
| | | 7,000 | 3,128 | 4,288 | 2,874 |
| | | 10,000 | 1,949; 2,324 | 3,082; 3,126 | 2,365; 3,243 |
| 16 cores with their load | Held 11,000 | 18,000 | 4,289 | 3,864 | 3,966 |

In the first two rows the puts left in doubt fell from 1.2 and 0.9 million to 3,500 and 6,000. In the last they rose from none to 5,300,
with a load generator that was up to 0.4 s late. The small credit may be too little for readouts that are saturated themselves.

## As chosen

That credit cost quick nodes in the model too, and `OverloadModelTest` failed. Now a busy node scales its usual credit down to what it saves in half a second, so a quick one keeps all of it.
**This form has not run on real nodes.** Those with a core each are quick by this measure, and may lose some of their gain.

| Finished a second, in the model | Twice the capacity of 2,600 | 1.3 times | Slow nodes at 800 events/s |
|---|---|---|--:|
| Twice what is uncommitted | 2,110 to 2,385 | | 282 |
| The same, but 3 MB at least | 2,069 to 2,413 | 2,284; 2,302 | 289 |
| **What it saves in half a second** | 2,246 to 2,340 | 2,504; 2,490 | 295 |

There are two more rules, one condition fewer, and one more constant.

## What is left

- **Nodes idle while they shed.** Their loops were 30 to 89% busy. The waits swing between 0.6 and 4 s, and puts nearly stop at the top of each swing.
  Perhaps all that is old is shed at once, since clients ask by age alone.
- **A slight overload is worst.** The backlog passed 20,000 events. A node that isn't busy itself never narrows its window, though its workers were owed 1.6 GB.
- **[Thirty machines at 1.75](thirty-starved-machines.md)** were not reproduced. 0.9.1 withdrew the standing credit whenever puts waited, and 0.11.0 never did, which is a candidate.
