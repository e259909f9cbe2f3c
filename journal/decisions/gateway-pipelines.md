# How the gateway runs a pipeline

Redis runs a connection's commands one after another, and its clients count on that: a read that
follows a put sees it. But a put here takes a round of fsyncs, and one gateway must carry 100,000 a
second.

| Option | |
|---|---|
| One at a time | Right, but a pipeline of single puts would pay a commit for each |
| All at once, with replies in order | Fast, but `EV.OPEN` then `EV.PUT`, or a put then a get, would race |
| Neighbours of one kind at once | Chosen. Only commands that contradict each other can race. |

Netty's decoder split the stream [at first](gateway-cost.md), but its aggregators and encoder aren't used. The aggregators know
nothing of a byte limit for a whole command, for a connection or for the process, and the encoder lacks
the null and the map of protocol version 3, which redis-py and redis-cli can ask for.

With a client that only answers `SAVED`, the gateway took 390,000 fragments of 2 KB a second, both as
batches from one C++ readout and as single puts from `redis-benchmark -c 4 -P 200`. In a profile on a
real cluster (async-profiler, four rounds of readout and filter from a cold start) 43% of the samples
were the JIT compiler. The largest of the rest were array copies (7%), `read` (5%) and `write` (6%), so
nothing was tuned.

The gateway's size limit and its memory for commands are checked at each argument's header, before any
bytes are stored. Commands under 1 KiB are exempt from the memory, or a gateway full of puts would refuse
the deletes that free the buffer.

A test of malformed input found that the decoder's errors arrive wrapped in a `DecoderException`. They
had been taken for a broken socket, so the connection closed without its error.

## Threads, and claims whose connection closes, as of 0.12.0

`--socket /run/evbuf/gateway` adds a Unix socket, which the gateway's umask opens to its user or more. It takes the same TLS and passwords, under the name `localhost`.
A gateway runs a client for every two cores, up to four. Connections of one [name](../../docs/monitoring.md#readouts-and-workers) share one, and so one thread.

Without `WORKER`, each connection counts as one worker. The gateway renews leases only for an `EV.WORK` loop, and only while it hears from the worker. So a frozen worker's lease ends
although its connection stays open. When a connection closes, the events of a reply that had not begun are
given back, and the others stay claimed until their leases end. An event whose read gets `DAMAGED` is released, so it backs off.

An event of any size is sent a page at a time, as fast as the client reads. If its claim ends or its owner is lost
part-way, the gateway closes the connection.
