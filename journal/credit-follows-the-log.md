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

- A busy node gives no standing credit, and shares out twice what it has uncommitted. That needs no estimate of its speed: with a slow disk the log is full, and the credit stays.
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
