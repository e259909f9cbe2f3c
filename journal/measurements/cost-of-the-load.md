# What the clients and the load cost

**Problem.** At 21,000 events/s, nodes and load [took 21 to 24 of 32 cores](server-speed-0.11.md). The aim was to halve the load's part,
and [a C++ readout's cost](../decisions/gateway-cost.md). **Neither was reached.**

## Where the time goes

By async-profiler, for 0.11.0 with `steady` at 1,500 events/s, on two cores of a busy 2.8 GHz Xeon. At higher rates messages hold more puts, and so count for less.

| Thread | µs an event | Of that |
|---|--:|---|
| Pacers | 92 | Making values 32, hashing them 23 |
| Readouts' clients | 259 | Socket writes 78, answering puts 31, copying values into messages 24 |
| Workers' clients | 141 | Checking values 26, copying them out 18, hashing them 13 |

## The changes

Two runs each at 2,000 events/s on those cores, over 10 s. Each row adds to the one above.

| | The load's CPU, µs an event |
|---|---|
| Before | 500; 474 |
| A value's words rise by a random step, and aren't each mixed | 533; 443 |
| An array is hashed in its thread's native buffer, with no `malloc`, and a reply's values in place | 483; 458 |
| The load's heap is on huge pages | 452; 478 |

Both runs of the first row and one of the third were not lossless, with three nodes on two other cores. That was not traced. None had a violation.

| CPU s a GB, with C++ programs | Gateway, puts of 2 KB | The writer, which is unchanged | Gateway, workers on 200 B |
|---|---|---|---|
| Before | 3.27; 2.82 | 1.82; 1.40 | 12.7; 9.5 |
| The hash, as above | 3.12; 3.19 | 1.81; 1.64 | 11.3; 10.6 |
| Pooled socket buffers, and numbers written without strings | 2.79; 3.05 | 1.74; 1.89 | 10.2; 12.8 |

**No change's gain shows above this noise.** By the profiles they should spare about a tenth of the load and less of the gateway. They stay because they are small, and only remove work.

## What each side of the comparison does

| | evbuf's load | Kafka's |
|---|---|---|
| Makes a value | Fills a new array with 64-bit words, whose start and step follow from the key | Copies a slice of a 16 MB random pool into a reused array |
| Checks it | Every byte | Every byte |

So evbuf's load is spared nothing here. Its values still share no word and can't be deflated, which `RunPlanTest` checks.

## Not built

The cost is spread over copies and system calls. A put's bytes are copied for the hash, again into the message by another thread, and by the kernel.
The gateway adds four: into the writer's buffer, two in the kernel, and to its heap. Halving would take puts from direct buffers with counted references, and shared memory for the gateway.

Why the gateway's workers on 200 B became dearer than in 0.9.1 is still untraced. In a profile, writing claims is a fifth of its two threads, and decoding and hashing fragments a tenth.
