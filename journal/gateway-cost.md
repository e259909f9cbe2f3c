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
