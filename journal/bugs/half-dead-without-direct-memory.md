# Out of direct memory, a gateway neither saves nor exits

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** Six writers of 4 MiB fragments behind 100 Mbit/s [used up their gateway's direct memory](put-backlog-on-a-slow-link.md). From then on no put was answered, even on a fast link.

**Cause.** `ExitOnOutOfMemoryError` doesn't cover direct memory. The error came out of `Link.send`, and Netty only logged it. It ended a task of the `PutAccumulator` with `collecting` still set, so no put woke the loop again. It also left half a frame in the link.
Archivers, the page and all Java clients send by the same code.

**Fix.** A link that gets no memory for a frame ends, as it already did when a read got none. That frees its buffers, and its calls are resent as after any broken link.
With this fix alone, the same gateway ran out of memory and then saved again.

**Not taken.** An exit would not do for the Java client, which runs in its user's process.

**Elsewhere.** A gateway already closed a program's connection on this error. A node has no ceiling on direct memory. If the machine has none left, it now loses a link likewise, and still stops if the error comes elsewhere in its turn.

**Test.** `TransportTest.aFrameWithoutMemoryEndsItsLinkAndNotItsSendersTask`.
