# A close in a signal handler lost the buffer if the writer's thread needed a lock of the interrupted code

Status: fixed

**Found by** the libraries' tester, a model.

**How it showed.** With `MALLOC_ARENA_MAX=1` and SIGTERM inside `malloc`, 5 of 12 C++ readouts waited out the timeout of `try_close`, and lost 18 to 157 unconfirmed fragments. The same happened at an `exit` in the handler, and in both C++ and Python if `on_outcome` took a lock that the interrupted code held.

**Cause.** The close waited for the writer's thread, which waited for the interrupted one.

**Fix.** A close that sees that thread take no step for 2 s sends the rest without it. Keys are write-once, so two senders do no harm. In Python the closing thread sends, on a new connection. In C++ nothing in the process can be relied on, so `Rescue` starts a small program and streams the buffer to it, with system calls alone. That program runs the same `Sender`.

| Weighed for C++ | Why not |
|---|---|
| A private allocator | It covers the library's containers, but not OpenSSL, the resolver, exceptions or `on_outcome` |
| The handler sends the encoded fragments itself | Not through TLS |
| `mallopt` | It overrides the site's choice, and does nothing for other allocators or locks |
| A helper that is forked with each writer | It keeps a copy of every page that the program later changes, and confuses `wait` |
| An installed helper | A static or moved library can't find it. So the library carries the program, and runs it from a `memfd` |

**Cost.** The library is 220 KB larger, and a held-up close takes 2 s more and causes a SIGCHLD. Where a program may start no process, or none from memory, the close says so and returns false.

**Test.** `HeldLocksTest.aSignalHandlerSavesAWriterWhoseThreadIsHeldUp`, on a real cluster. It replaces a test whose scripted gateway served one connection and stored nothing.
