# An archiver or a web server could live on without a thread that it needs

Status: fixed

**Found** by reading, as the twin of bugs 49 and 50. It was not seen in a running program.

**Cause.** Nothing watched the client's thread, the page's poller or its HTTP thread. An `Error` on a command's main thread left the archiver's writer keeping the process alive.

**Fix.** `Watchdog` ends the process with 1 when one of those threads ends. Any command exits after an `Error`, and both programs exit when out of memory. The archiver's metrics thread is not watched, since it archives without it.

**Tests.** `WatchdogTest`, `StatusPageTest.aPageWhosePollsHaveEndedSaysThatItIsBroken`. Both check the signal within one JVM, not a process's exit.
