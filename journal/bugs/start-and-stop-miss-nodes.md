# `cluster start` and `cluster stop` miss running nodes

Status: fixed

**Found by** a developer, a model, after `cluster start --json` had once listed one process of three.

**How it showed.** With 3,000 bytes of `EVBUF_JAVA_OPTS`, `cluster start` listed no node, and `cluster stop` said "stopped 0 nodes" and left all three running.

**Cause.** Nodes are known by their command lines, and `ProcessHandle.info()` gives no arguments once they fill more than a page.

**Fix.** The command line is read from `/proc`. `cluster start` lists the processes that it found or started, and doesn't search a second time.

**Not explained.** The list with one of three never came again, so its cause is unknown. In 433 searches on a busy machine, none missed any of 20 processes. That list no longer depends on a search for the nodes just started.

**Cost.** None.

**Tests.** `SetupIT.aNodeWithALongCommandLineIsListedAndStopped`, which fails at the stop with `ProcessHandle.info()` put back.
