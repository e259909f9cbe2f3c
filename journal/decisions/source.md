# A source

## The problem

Frameworks such as art have an input module that asks for the next event, where the worker loop calls a handler. Their only way in was single claims, which renew no lease.
In a trial of 0.16.0 those gave 132 events/s, against 1,280 in batches.

## The design

A source is the worker loop without handler threads. In Java it is an asynchronous handler that queues its claim. In C++ and Python, `next` and `done` are the two halves of what a handler's thread does. The gateway and the nodes didn't change.

| Question | Chosen | Rejected without being built, and why |
|---|---|---|
| What is claimed ahead | The loop's slots | A separate `ahead`: the loop's own look-ahead gives an event back after 0.1 s, so one thread would wait for nearly every claim |
| An event that `next` isn't called for | Given back after a lease, or half the longest hold | No bound: with 32 slots and a minute an event, the last would lose its claim unseen, and that counts against it. A second: a slow farm would read every event again each second |
| An event without a verdict at the close | Released, as after a handler's failure | Given back: the event that made the program throw would never reach quarantine |
| `claim.read` in C++ and Python | Not added | `client.read` already takes a selection, on up to 16 connections. A claim would have to keep its client alive |

The price is that a crash counts against the events that wait for `next`, as it does against a loop's running handlers. The rule of one suspect at a time still keeps them out of quarantine, which `WorkerScenariosTest` checks for a source.

## Its rate

Three nodes, the gateway and the filter shared four cores of a busy host, so single runs differ by up to a factor of two. Both ways have 32 slots and handlers that take no time, and the source has one thread.
The programs are those of `tools/library-rates`. Loop and source took turns, and every run is listed, in events/s.

| Event | | Loop | Source | Ratio of medians |
|---|---|---|---|--:|
| 2 x 64 B | Java | 3,969; 5,281; 6,918; 7,008 | 1,383 (the JVM's first run); 8,377; 6,661; 9,052 | 1.23 |
| | C++ | 6,559; 6,671; 6,782 | 8,758; 7,631; 6,221 | 1.14 |
| | Python | 5,109; 5,239; 5,396 | 5,629; 5,273; 4,950 | 1.01 |
| 40 x 2 KB | Java | 2,639; 2,132; 1,959 | 2,430; 2,117; 2,507 | 1.14 |
| | C++ | 1,261; 1,123; 3,077 | 1,554; 2,002; 3,245 | 1.59 |
| | Python | 1,721; 1,921; 1,409 | 2,179; 1,905; 1,669 | 1.11 |
| 5 x 250 KB | Java | 343; 319; 268 | 311; 251; 295 | 0.92 |
| | C++ | 244; 276; 218 | 249; 365; 217 | 1.02 |
| | Python | 237; 253; 185 | 190; 165; 188 | 0.79 |
| | Python, again | 237; 216; 233; 205; 226; 255; 196 | 153; 214; 238; 231; 227; 255; 238 | 1.02 |

The one gap, in Python, didn't hold in seven more pairs, so nothing was changed for it. An earlier single pass of that tool gave ratios from 0.79 (C++, 40 x 2 KB) to 1.13.
With handlers of 20 ms and a thread for each slot, it kept the slots 94 to 99% busy either way, within a point of each other. The bare gateway has no source of its own: `EV.NEXT` is what both libraries call.
