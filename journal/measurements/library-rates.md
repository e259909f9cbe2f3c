# The libraries' rates under the gateway's loop

## The problem

Once [the gateway ran the loop](../decisions/loop-promises.md), Python's filter with one slot was a fifth slower than in 0.5.0. On a quiet machine, so was its filter of
small events with 32 slots.

## The cause

**Two wrong guesses.** The bound of three events a slot was blamed, but with a floor of 96 one slot made 208 events/s against 196, and 0.5.0 made 387 (a busy
machine, medians of five). Then the nodes were, but on a quiet machine 0.5.0's library makes 575 to 644 through the new gateway and nodes, as it does through its own.

A trace of one slot showed five or six round trips for two events, where 0.5.0 had two. Each outcome comes to the worker, and a `DONE` goes back, which the next
verdict often had to wait behind. In Python each of these is several system calls, and each call hands the interpreter's lock to another thread.

## The changes

Medians of five turns on a busy machine, in events/s of one fragment. Each change adds to the one above it, and each pair is from one series.

| Change | One slot | 32 slots |
|---|---|---|
| While every slot is taken, a `DONE` waits for the next verdict | 307 to 345 | |
| The socket reads into one buffer, and polls before it reads | 269 to 281 | 3,068 to 3,183, with the first |
| An array is parsed in one loop | | 3,183 to 3,500 |
| Handlers are woken one at a time | | 3,500 to 4,342 |

Letting the gateway hold outcomes for 1 ms, so that they share a reply with the next claims, gave 208 against 196. That is within the noise, and was not kept.

## Measured

`tools/library-rates`, with 0.5.0 in turn, three times. It used eight cores of a quiet 32-core AMD EPYC, and one disk. Only the first two changes had been made.

| A second | 0.5.0 | New | The gateway's CPU, s |
|---|---|---|---|
| C++ readout, thousands of fragments | 221; 220; 232 | 259; 247; 262 | 1.9 to 1.9 |
| Python readout | 68; 68; 83 | 81; 77; 72 | 1.8 to 1.9 |
| C++ filter, events | 2,243; 2,207; 2,479 | 3,450; 3,048; 3,252 | 1.7 to 1.9 |
| Python filter | 1,206; 1,015; 1,345 | 1,366; 1,164; 1,200 | 1.8 to 2.2 |
| C++ filter, one fragment | 5,678; 5,706; 6,602 | 9,043; 8,295; 7,178 | 0.30 to 0.53 |
| Python filter, one fragment | 4,687; 3,374; 4,576 | 3,703; 3,448; 3,824 | 0.21 to 0.48 |
| The same with one slot and an empty handler | 656; 527; 614 | 567; 517; 497 | 0.78 to 1.22 |

With all four changes, on tmpfs and a machine whose load average was 40 to 75:

| Events/s | 0.5.0 | New |
|---|---|---|
| Python filter | 1,173; 1,322; 897 | 1,432; 1,305; 1,083 |
| Python filter, one fragment | 3,068; 2,652; 2,995 | 4,618; 3,016; 3,523 |
| The same with one slot and an empty handler | 443; 613; 515 | **474; 332; 415** |

**Left.** One slot with an empty handler is still slower, by 0.1 to 0.3 ms an event on the quiet machine. The gateway spends 20 to 40 µs more on an event with 32 slots.
The outcome and the `DONE` are what bounds a loop, so neither can go. A verdict that needed no reply might close the gap.
