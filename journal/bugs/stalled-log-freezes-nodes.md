# A stalled reader of the log turns one node's crash into a stop of all groups

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** Three nodes logged to a pipe that nobody read any longer. Data flowed until one node was killed. Then a survivor froze, and every group lacked a majority.

**Cause.** The logger wrote to standard error on the caller's thread, which after an election is the event loop. The gateway, the archiver, the page and the Java client did the same,
and the lines that they print at their start and their end could hang too.

**Fix.** `LogQueue` writes on a thread of its own. It holds 2 MiB, drops the oldest lines beyond that, and says how many. An exit waits 2 s for it, and so do lines that come from other shutdown hooks.

- The four services replace `System.out` and `System.err` with `BackgroundStream`, which covers libraries and plain prints too. Their JVMs get `-Xlog:async`.
- The Java client doesn't own its process's streams, so `BackgroundLogger` queues its calls of the program's logger.

**Not taken.** Logback's `AsyncAppender` would cover neither plain prints nor a client in somebody else's program.

**Where it ends.** The JVM itself writes a few lines directly: that it has run out of memory or crashed, a thread dump, and "Picked up JAVA_TOOL_OPTIONS". Those [still wait](thread-dump-into-stalled-log.md) for a stalled reader.
A `kill -9`, or the JVM's exit for want of memory, loses what was queued in that instant.

**Cost.** Two idle threads and up to 2 MiB for each. In a program that uses the Java client, its lines carry the name of the thread `evbuf-log`, and the time at which they were written.

**Tests.** `StalledLogIT`, `BackgroundStreamTest`.
