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

## Each bound on clients' links, as of 0.12.0

| Bound | Value | Past it |
|---|---|---|
| Look-up, connect and handshake | 5 s | The connection is closed. |
| Connections in their handshake | 4,096, and 1,024 from one address | The oldest silent caller is closed, or one of the address that holds most. Failing both, the newcomer is. |
| Open client links | 16,384, and 8,192 from one address | Further ones are refused with the reason. Nodes still get in. |
| Frame size | 256 bytes in the handshake, then 16 MiB | The link is closed, as for any malformed frame. |
| Time to finish a frame | 30 s, or 2 s if others wait for its room | The link is closed. |
| Room for unfinished frames over 256 KiB | 48 MiB for all clients, but 16 MiB at least for each I/O thread | They take turns. Smaller frames never wait. |
| Unread replies | 8 MiB a link | The node stops reading from that link. |
| Memory held for one link | 96 MiB | The link is closed. |
| Memory held for all clients | 160 MiB | The link that holds most is closed. |

A client hangs up on a node that is silent for 2 s, and its pings wait behind its calls. So while more of a slow frame keeps arriving, the node sends a sign of life every 100 ms.
