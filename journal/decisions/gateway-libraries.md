# The libraries' sockets and writer

They began on hiredis and redis-py, and now own their sockets. The first notes are from before that.

**TLS in C++.** The plan was hiredis's own `hiredis_ssl`. Debian 12 has hiredis 0.14, which predates it,
and conda-forge's 1.3 is built without it. Asking users to build hiredis, or making TLS a build option,
would leave most installations unable to use credentials. So hiredis connects, formats and parses, and
the bytes pass through an OpenSSL chain that is the same with and without TLS. Its socket end sends with
`MSG_NOSIGNAL`, so a dead gateway is an exception and not the end of the readout. Both versions of hiredis
pass the library's tests.

**Arrays in Python.** The example readout first sent 48,000 fragments a second to a gateway that could
take 390,000. The guess was the cost of Python's loop. A profile showed 800,000 calls of `sendall` for
400,000 fragments: without its hiredis extension, redis-py avoids copying a `memoryview` by sending it,
and the header before it, separately. Joining a batch into one buffer costs a copy, and gave 145,000 a
second.

redis-py also takes a `memoryview`'s length in items for its length in bytes, so an array of wider numbers
would corrupt the stream. The library casts each one to bytes first.

**Owning the socket.** Four forked children on one Python client reported 323 of 2,000 puts as saved that
weren't. Looking for more of that kind showed that both libraries' timeouts began again at every byte (and in
C++ at every signal), that neither read while it sent, and that redis-py adds `ca_file` to the system's
authorities. Mending those within redis-py meant overriding its private connection code, so Python now has a
non-blocking socket and a 20-line parser, and no dependency. C++ keeps hiredis to format and parse. After a
fork Python dials anew, since the interpreter has a hook for that. C++ refuses, and closes without a TLS
farewell, which would have ended the parent's session.

**The writer** has one thread, which either sends a batch or waits for the oldest reply, so batches grow
with the load and need no timer. Refused fragments go behind fresh ones, which may complete the events that
fill the cluster. Taking turns with the hand-pipelined readout that it replaced, on a machine with a load of
50 to 70, the C++ loop gave 83,000, 93,000 and 175,000 fragments a second against 106,000, 119,000 and
212,000. It allocates and copies each fragment once more, and has not been profiled.

## Errors, threads and forks, as of 0.12.0

A single call that is refused raises `RefusedError` (`evbuf::Refused`), which holds the answer. A connection that
is lost, refused or out of time raises `ConnectionError` and drops the batches in flight; the next call reconnects.
The timeout, 30 s by default, is a deadline for the whole call, on top of a claim's wait.

Threads that share a client take turns, and only the thread that has batches in flight may call it meanwhile. In a
forked child, a Python client makes its own connection. A C++ client that the parent had used throws
`std::logic_error`, and in both a writer refuses and a busy watch says busy.

A writer or a busy watch that can't reach its gateway logs why: C++ to file descriptor 2, and Python to the logger `evbuf`. A watch's `trouble` gives the same reason.
