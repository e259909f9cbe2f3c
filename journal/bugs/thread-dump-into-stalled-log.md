# A thread dump freezes a node whose log nobody reads

Status: fixed

**Found by** a developer, a model, as a limit of [an earlier fix](stalled-log-freezes-nodes.md).

**How it showed.** A node logged to a full pipe, socket or terminal, and served. After `kill -QUIT` it answered nothing.

**Cause.** The JVM writes the dump straight to standard output, with every thread stopped. Its lines on a crash or on running out of memory take the same way.

**Fix.** The launcher makes a service's two outputs non-blocking, so the JVM drops what doesn't fit. It first opens a pipe or terminal anew, so that other programs on it keep their mode. The log's own thread waits for room, as before.

**Not taken.** A process between the JVM and the log would have to buffer and drop too, and would write the JVM's last words after its end, when systemd or a container has killed it. Turning the JVM's output off would lose those lines for everybody.

**Where it ends.** A file has no such mode, so a log on a hung network disk still holds a dump up. So does a terminal that the service's user may not open.

**Cost.** A reader that is slower than the JVM can miss part of a dump. That was seen with a socket's usual buffer of 208 KiB, and not with a pipe. `jstack` is not affected.
A socket, or another user's pipe, can't be opened anew, so it becomes non-blocking for whoever shares it. A start runs `dd` twice.

**Tests.** `StalledLogIT.aNodeServesAfterAThreadDump` and `aReaderThatResumesGetsTheWaitingLinesAndThenThreadDumps`.
