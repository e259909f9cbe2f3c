# A thread dump freezes a node whose log nobody reads

Status: open

Harm: stall

Meanwhile: Log to a file.

**Found by** a developer, a model, as a limit of [an earlier fix](stalled-log-freezes-nodes.md).

**How it showed.** A node logged to a full pipe, and served. After `kill -QUIT` it answered nothing.

**Cause.** The JVM writes the dump straight to standard output, with every thread stopped. Its lines on a crash or on running out of memory take the same way, and so can hold up its exit.

**Why it stays.** No queue inside the JVM covers that. Turning the JVM's output off would lose those lines for everybody. A process between the JVM and the log has not been tried. It would write the JVM's last words after its end, when systemd or a container has killed it.

**Tried and undone.** The launcher made a service's outputs non-blocking, so that the JVM dropped what didn't fit. That cured the freeze, but [lost other output](launcher-made-outputs-non-blocking.md), which was worse.

**Tried on a bare JVM 17.** It refuses a handler of our own for SIGQUIT. With `-Xrs` it refuses one for SIGTERM, which a clean stop needs. With `-XX:-DisplayVMOutput` it exits without a word when it is out of memory or can't start.

**Tests.** `StalledLogIT.aNodeServesAfterAThreadDump` is expected to fail.
