# Late compiles

**Problem.** On 60 two-core machines, most puts that waited over 0.8 s outside a fault fell in a second in which the node's other threads took 300 to 400 ms.
Each thread's time and the JVM's log of compiles showed why. Methods that run 1 to 40 times a second, such as `Compactor.plan`, reach the optimising compiler
minutes after the warm-up. One of them takes it 200 to 400 ms, since their untaken branches are compiled too. A burst leaves a slow machine no such time.

The first guess was discarded code. But one node discarded only 6 optimised methods in 80 s, and compiled 174.
The compilers' low priority doesn't help, probably because what they take is missed by the network, outside the process.

## The options

Thirty separate machines ran the load of `halden` without faults, three times. Each ran a different variant each time, so each row has 15 runs of a node.
CPU is for equal work, with each machine's own speed fitted away. Its standard error is about 3%.

| | Seconds with over 200 ms outside the loop | Process CPU | The loop's |
|---|--:|--:|--:|
| As before | 20 | 1 | 1 |
| Only the quick compiler, from the start | 3 | 1.24 | 1.35 |
| No optimising after the warm-up | 5 | 0.98 | 1.04 |
| **The same, for evbuf's code and streams only** | 1 | 0.99 | 1.03 |
| A compile may have 5,000 nodes | 12 | 1.07 | 1.11 |
| Less inlining | 29 | 1.06 | 1.07 |

The chosen rule leaves hashes, ciphers and buffers open to the compiler, since a new size of fragment may make other parts of them hot.
It applies only on two cores or fewer, and after a warm-up of 20,000 events. A gateway follows it too, which was not measured.

The gain is in those seconds, not in CPU. The nodes' longest waits were alike in all rows, as these runs had no fault and little else that was slow.
In a long run the loop may stay a few percent slower than fully optimised code.

On one busy host, no flag for inlining streams or for loops changed the large compiles clearly.

## What is left

A node whose warm-up was starved goes on compiling. One with 13,000 events had the longest put of its run, 1.5 s.
