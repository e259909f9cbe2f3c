# How links hold memory

**Problem.** A node reads hundreds of MB/s in frames of 4 KB to 4 MB from thousands of links, most of them idle, and no
client may run it out of memory.

**Reading.** Netty's length-field decoder appends each read to a growing buffer, so a large frame is copied several
times. Here all links of a loop read into one 256 KiB buffer, and whole frames are handed on in place. A frame that is cut
off gets a buffer of its exact size, and later reads go straight into it.

That lets four bytes from a client reserve 16 MiB, so the room is shared out. Closing the oldest holder when it runs
short would be simplest, but 40 readouts that each send a 4 MiB fragment of one event to one node are honest, and need
160 MiB. So large frames wait their turn, small ones never wait, and only a holder that keeps others waiting for 2 s is
closed.

**The allocator.** The guess was that Netty 4.2's default, adaptive allocator would do. On Java 17 it did; on Java 25 it
did not. CPU seconds per GB without TLS, both ends, one run each of `LinkCost` on a shared machine:

| Frame | 17, adaptive | 17, pooled | 25, adaptive | 25, pooled |
|---|---|---|---|---|
| 4 KiB | 0.90 | 0.70 | 4.59 | 0.78 |
| 128 KiB | 0.49 | 0.47 | 1.97 | 0.52 |
| 4 MiB | 0.65 | 1.00 | 0.99 | 1.07 |

Links now use the pooled one, which loses only on the rare largest frames. The cause on Java 25 was not tracked down.
