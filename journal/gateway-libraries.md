# What hiredis and redis-py needed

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
