# A cheap message

**Problem.** A range reaches its owner as one put from each of 400 readouts, so a node's cost goes by messages more than by bytes.
On two-core machines 0.4.0 spent 30% of a cold node's time compiling, 26% in system calls and 8% in the codec, which reflected and boxed every field.

## The roofline

A range is 400 puts and 5 MB. The counts are `perf stat`'s for one node of six, on NIO, at 1,200 events/s from 400 readouts.

| | Floor | Found |
|---|---|---|
| Reads and writes of sockets | one of each a put | 5,825 reads a second for 5,546 writes, nearly all of them replies: a short read ends a link's turn |
| Waits of the loops | one a round | 550 a second, one for ten puts |
| Writes and syncs of the disk | one of each a round | two of each, for the [durable position](durable-position.md); 345 calls a second |
| Copies of a payload in the process | to the log | also to the hash's scratch array, and gathered for a claim: 0.3 and 0.7% of the time |
| Garbage | none | 6 to 7 KB a put over its three replicas, with the new codec alone; collecting it is 1% of the time |

So the system calls were at the floor already. What is left is thinly spread: the kernel's 26% for the loop, 14 points of it in
sending replies, and Java code in which no method but the copying of memory has 2%.

## Each change's gain

Six nodes and their load on eight cores, data in memory, 1,200 events/s from 120 readouts. The nodes ran without the optimising
compiler, as they do with one core each. Medians and ranges of three runs (six for the third row), four variants at a time on a quiet machine.

| | Server CPU, ms an event | |
|---|---|---|
| The reflective codec | 1.84 (1.84 to 1.88) | |
| A generated class for each record | 1.77 (1.74 to 1.77) | kept |
| ... and no second loop | 1.70 (1.67 to 1.72) | kept below four cores |
| The third row, with entries sent as spans, and fewer objects for frames and tables | 1.65 (1.65 to 1.67) | kept |
| The third row, with epoll | 1.65 (1.61 to 1.67) | kept, for nodes |
| The third row, with io_uring | 1.62 (1.56 to 1.63) | not kept |
| The third row, without Netty's check for released buffers | 1.67 (1.66 to 1.70) | not kept |

The fourth row included a scratch array for each thread's checksums, which was taken out again: the core may not know of threads.
The spans and epoll were not measured together, and nothing here was measured on two-core machines.

**The codec** has since [gone back to reflection](cost-of-an-event.md#the-codec). `RecordLayouts` wrote a hidden class for each record with ASM, so records are still declared once. Method handles and
an annotation processor were not tried: the first give the compiler more to inline, and the second needs a module of its own and
can't reach private records. Building the codecs takes a client 130 ms, up from 105. Encoding and decoding, by JMH on a busy machine,
where only the bytes are exact:

| | Before, ns and bytes | After |
|---|---|---|
| A put of 8 fragments | 480, 640 | 280, 376 |
| Its reply | 159, 192 | 63, 88 |
| A packet with a heartbeat | 1,414, 1,448 | 324, 416 |

**io_uring** made a fifth as many system calls, yet was within epoll's range. A read that is posted in advance needs a buffer for
each link, where [links now share one](link-buffers.md), and a profiled process aborted with a corrupt native heap as it ended. The
cause was not found.

**Clients stay on NIO.** Their gain from epoll was inside the noise, and Java 24 and later warn of a native library unless a flag allows it.

## Wrong guesses

These looked wasteful, and were left because the profile gave them too little. The owner's decoding of its own command is 0.3% of
the time. Encoding small packets whole, vitals and address included, is 0.4%. Setting timers is 0.1%, and walking the replicas in each
turn under 1%. Followers still build the answers to a put, which is two small objects.

An idle node was left as it was: it wakes about 60 times a second, 40 of them for ticks. Just after a start without a warm-up that
took 5% of a core, nearly half of it the compiler's, and no step of a tick stood out.
