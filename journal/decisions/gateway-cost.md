# What a readout pays for the gateway

## The problem

A C++ readout with its gateway cost 2.7 times Java's CPU a GB, and one client thread capped a gateway at 8,000 to 10,000 events/s.

## The changes

The shares are from profiles of puts of 2 KB on a busy machine. The changes were not timed one by one.

| Cost | Share before | Change |
|---|---|---|
| Netty's Redis decoder and the joining of its pieces | 25% of the gateway | `RespParser` reads in place. Parsing and the copy to the heap take half the samples that they did |
| Hashing values that had left the cache | 11% of the gateway | A put starts as soon as it is read, and the C++ writer's batches are a quarter of the size, with as much in flight |
| A string for each number of a key | 4% of the gateway | Plain digits are read as bytes |
| `malloc` and `free` | 22% of the writer | It reuses ended entries, so it may hold up to a quarter more than its buffer for each fragment, and some spares |
| Copies of the bytes | 12% of the writer | An entry is kept as it is sent, and `sendmsg` gathers a batch |
| TCP on loopback | | A Unix socket. Its buffer is set, as it doesn't grow by itself |
| Address translations | | The gateway's heap is on huge pages |

## Several clients

| A connection's client is chosen by | |
|---|---|
| Its turn | `EV.PREPARE` would prepare another client than the writer's, and one worker's loops could hold several suspects |
| A hash of its name | Four programs would use 2.7 of four threads on average |
| Its name, which goes to the client with the fewest | Chosen. A program has one thread, as in Java, and there are never more sets of links than programs, besides one for the gateway's own calls |

## Not built

Keeping values in the read buffers would spare about a tenth of the gateway, by the profile, and need counted references all through the client's put path.
The kernel's two copies between the program and the gateway go only with shared memory.

## Measured

In [the same runs as claiming ahead](claiming-ahead.md#measured), so two of three counted. Both sides have the native hash.

| A readout with its gateway, CPU s a GB | 200 B | 2 KB | 100 KB |
|---|---|---|---|
| C++ before | 19.4; 15.8 | 3.89; 3.40 | 1.70; 1.80 |
| C++ after | 14.5; **17.7** | 2.79; 3.04 | 1.75; 1.81 |
| Python before | 58.9; 51.4 | 5.80; 6.80 | 2.01; 2.16 |
| Python after | 49.7; **55.8** | **6.28**; 6.32 | 1.72; 1.63 |
| Java after | 6.4; 6.4 | 1.21; 1.31 | 0.85; 1.48 |

**The aim was half, and it is a fifth less** at 2 KB: 2.3 times Java's. Large fragments gain nothing in C++, as their cost is copies.
Four C++ programs put 8,640 and 9,040 events/s against 8,270 and 8,250, and finished 10,550 and 10,830 against 9,660 and 9,680. They shared eight cores with the gateway
and three nodes, so the ceiling of four clients is not known.

## Blocks, and replies in place (0.17.0)

The aims were two thirds of C++'s rate for one Python process, and 1.5 times Java's CPU for C++ with its gateway. **The first is met, but for one run at 65%. The second is missed.**

**A wrong guess** was that a command with packed fragments would matter most. In a profile of 2 KB, parsing and keys were about a sixth of the gateway's puts, and copies and the kernel led. So none was built, and a block goes as an ordinary `EV.OFFER`.

| Cost | Share before | Change |
|---|---|---|
| Python's objects and calls for each put | | A block is one entry while all of it is saved. Any other answer, `on_outcome`, a rescue or giving up splits it, and the code for single fragments takes over |
| hiredis's two allocations an item, and its copies | Half of a C++ filter, and 15 to 20% of a writer | `ReplyReader` reads in place, and a large reply takes its buffer along. hiredis's own hooks would still copy twice |
| `getpid` in each put | 5 to 7% of a writer | A fork's handler sets a flag |
| Values copied to a zeroed heap buffer, and again for the socket | About 15% of the gateway's claims | From 256 bytes on they are copied once |
| Netty's check of its reference count for each byte | 3 to 7% of the gateway's puts | The parser reads through a view |

One node with its file in memory had one core of a busy machine, and the program and gateway shared two. Old and new took turns, three times after three rounds of warming, with the loads and programs of `tools/gateway-cost`. The profiles had used other sizes.
Each process's gain is its own, but the changes within one were not timed apart.

| CPU µs a fragment: program + gateway | Java | C++ before | C++ after | After, over Java |
|---|---|---|---|---|
| Put 96 B | 1.12; 1.10; 0.94 | 1.25+1.58; 1.06+1.44; 0.83+1.04 | 0.85+1.29; 0.83+1.29; 0.73+**1.15** | 1.9 to 2.0 |
| Put 3 KB | 3.94; 4.72; 3.17 | 2.78+5.28; 2.56+4.67; 2.50+4.44 | 2.44+5.28; 2.22+4.61; 2.22+4.44 | 1.4 to 2.1 |
| Put 48 KB | 52; 43; 44 | 25+58; 23+51; 23+53 | 22+54; 23+51; 21+51 | 1.5 to 1.7 |
| Filter 96 B | 1.10; 0.88; 0.81 | 1.96+1.88; 1.85+1.69; 1.63+1.42 | 1.25+1.56; 1.25+1.54; 1.08+1.33 | 2.6 to 3.2 |
| Filter 3 KB | 3.11; 3.50; 3.00 | 4.50+6.67; 4.17+6.17; 4.00+6.17 | 3.06+5.39; 2.94+5.11; 2.72+4.83 | 2.3 to 2.7 |
| Filter 48 KB | 30; 27; 33 | 26+49; 23+45; 23+45 | 21+47; 18+42; 20+45 | 2.0 to 2.3 |

So a filter costs 20 to 27% less, or 4 to 12% with large fragments. A readout gains 0 to 24% with small ones, and little otherwise.

| Thousands of fragments/s | C++ | Python's blocks | Python's own CPU, µs a fragment |
|---|---|---|---|
| 96 B | 431; 394; 341 | **282**; 369; 448 | 1.54; 1.62; 1.13 |
| 3 KB | 98; 111; 125 | 99; 138; 144 | 4.0; 3.3; 3.1 |
| 48 KB | 9; 10; 12 | 8; 10; 11 | 40; 37; 37 |

The node's one core probably capped these rates, as Java's were little higher. With a faster cluster, Python's own CPU would cap it near 600,000 to 900,000 small fragments/s, which C++ may pass by more than half.
Single puts of 200 B in Python got a little dearer: 5.3, 5.5 and 5.4 µs against 5.4, 5.3 and 4.7. Six runs of `tools/gateway-cost` on a quiet machine were cut off at 80 s, before it prints, and gave no figures.

**Why 1.5 is missed.** The gateway does all that Java's client does, so half of Java's cost must pay for the rest. At 3 KB the program's time in the kernel alone is 1.1 µs for a put and 1.7 for a filter, against an allowance of 1.5 to 2.4.
Its own copy and the gateway's read or write come on top. For such fragments, only shared memory or a C++ client that talks to the nodes could close the gap. Packed fragments might help at 96 B, and so might fewer wake-ups of a filter's threads, which were about a quarter of it.
