# Bytes leave the deciding loop

**Problem.** Three nodes of 0.9.1 on a 32-core host held 10,000 events/s, with files in memory. Their deciding loops were saturated.
A profile gave those 342 µs an event, of which 208 went by the byte. The aim was 20,000 events/s, and 16,000 with TLS.

**Both are missed.** `steady` was `ok` at 17,000 in two runs of two, and failed its one run at 20,000. With TLS, a closed loop finished 11,700 to 13,000.

Times are µs of processor an event of 82 KB, summed over three nodes.

## The roofline

Sockets, copies and checksums need about 100 µs, or 61 with a native hash and no copy in user space. At 20,000 events/s that is two cores, so the bytes fit the host.
The loops don't. Three have 150 µs an event at that rate, and they still take 138 to 196. The I/O threads take 222 to 297, or 411 to 448 with TLS.

A payload was copied eight times, seven of them on a loop. It is now copied seven times, and twice on a loop: into the log of the owner and of the follower.

## Choices

- **A link moves after its handshake,** just before the welcome, when no frame is under way. So handshakes keep their priorities and bounds, and control links never move.
- **A check leaves a mark, not a verdict.** Bytes that fail stay unmarked, and the core finds the fault as it always did. A mark that is lost costs only time.
- **Frames are handed over in place,** from twelve slabs a thread. A tiny frame can pin a slab, so those in the last one are copied.
- **Claims are gathered at the flush,** 240 KiB at a time. Writing straight from the log would save a copy, but a frozen worker would pin its segments without bound.
- **XXH3 is xxHash's own,** from LWJGL. Its loader would unpack to a folder with a fixed name, so it is given a private one. It loads a second after the first transport starts.

## What each change gains

Rates are from a host with 32 AMD EPYC cores. Its speed varied by a third between runs, and two or three clusters shared it in the closed loops.
Those used a light load that compares no bytes, for 4 or 5 s after 20 s of warming up.

**Two cores a node,** and so no I/O threads. The same tree ran with and without this work, side by side. This is the gain of the hash, the gathering and the kept buffers together.

| | Without | With |
|---|---|---|
| Closed loop, events/s | 7,190; 5,720; 5,700 | 7,180; 7,690; 7,280 |
| The loops there, µs | 372; 388; 424 | 348; 333; 360 |
| Whole nodes at 3,000 events/s, µs | 616; 739; 714 | 559; 747; 674 |
| A readout's calling thread in the closed loop, µs: the hash alone | 73; 69; 86 | 52; 51; 54 |
| A worker there, µs: the hash and the kept buffers | 112; 96; 112 | 82; 83; 87 |

**The hash alone,** for 2 KiB on a busy Xeon, in one run: 272 ns in Java and 57 natively from a direct buffer. From an array, which must be copied, it is 380 and 84.

**Four I/O threads,** with twelve cores for the nodes and their load: 14,900, 8,800 and 12,300 events/s. The loops took 138, 196 and 166 µs, against 333 to 360 above.

**`steady`, for 15 s,** alone on the host:

| Build | Events/s | Result |
|---|--:|---|
| `594096da`: I/O threads and gathering only | 15,000 | 16% of the puts refused |
| | 20,000 | 52% refused, with a loop 61% busy |
| `40470b17`: all of it, and the copy thread below | 17,000 | `ok` twice; put p99 88 and 31 ms; nodes 474 and 445 µs |
| | 20,000 | 40% refused, while the host withheld some time |

The idle loop pointed to `TurnPacer`, which pauses the longer the slower puts are. The profile also had claims coming from the disk, since the ring lasted a quarter of a second.
So a node with I/O threads doesn't pace, and has a larger ring. Neither was timed alone, and the cost of each fragment fell between the two builds as well.

## What failed

**A thread that places payloads in the log** (`40470b17`). Those copies were 25% of the loop's profile, so a sixth of the loop should have gone.
The loop handed over batches, and finished what was left when it needed the bytes. The simulator put each copy off as long as it might, and caught a missing wait in 8 seeds of 8.

With it the loops took 152, 173 and 170 µs, and finished 10,100 to 11,100 events/s on the same twelve cores. Given to one node of three on a busy host, it left that node's loop
as busy as the others', and its process took a fifth more. It was never compared with idle cores to spare, and `steady` has not been timed since its removal.

## What is left

**Workers fall behind first.** At 20,000 events/s, finished events fell to 8,000 a second before any put had waited 2 s. Two changes to admission were tried at 26,000 events/s, once each.
Each cell has the events finished a second, for 3 s and then 4 s. The rows are different runs, and the first has the copy thread.

| | Closed loop | Overloaded | Largest backlog seen |
|---|--:|---|--:|
| As it is, three runs | 10,100 to 11,100 | 6,200 to 7,900; 8,400 to 10,100 | 14,000 to 23,000 |
| Twice the window for workers that are owed their share | 14,900 | 8,500; 9,700 | 21,000 |
| `PutWindow` narrows without waiting for the node to be busy | 8,800 | 8,600; 8,000 | 4,600 |
| Both | 12,300 | 9,900; 9,700 | 2,300 |

Narrowing sooner stops the backlog. It was left out because it may [lose events in a burst](overload-levels-off.md#what-is-left), which was not tested.

`SpeedMeter` times only the loop. So a node with I/O threads reports a shorter time for a range than one without, and a cluster of both kinds has not been tried.

## The rules, as of 0.12.0

A node has an I/O thread for each core of its share beyond two, and four at most (`MachineShare`). They serve clients' links and peers' data links.
Handshakes and peers' control links stay on the deciding loop.

- **In.** A thread reads and decrypts frames, and runs the `FrameChecker`, which marks intact payloads as `CheckedBytes`. The core checks whatever is unmarked.
  Without I/O threads, as in the simulator, the core runs the same checker.
- **Bounds.** A link isn't read while it has 2 MiB queued. With 4 MiB queued for its clients a thread reads no puts, and with 12 MiB no calls at all.
- **Leases.** The loop asks each thread how far it has read, so a renewal that waits there counts as unread.
- **Out.** Entries and claims are views of the log's memory. A claim is gathered as it is flushed, so a slow worker pins none of that.
