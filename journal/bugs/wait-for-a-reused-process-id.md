# The benchmark, the audit and a test could wait for a stranger's process

Status: fixed

**Found by** a developer, a model, when `MonthsOfRunningIT` hung in `Shell.close` on a busy machine.

**How it showed.** The test had passed, and waited without end for a command that had exited long before.

**Cause.** On JDK 17 `Process.onExit` watches the id. If the process has ended and the id is another's, it waits for that one. In a process namespace with `ns_last_pid` set, `onExit` of a finished `true` took the 8 s of a later `sleep 8`. `evbuf bench` and `evbuf demo` waited the same way for every node that they had killed, and the audit for nodes and tracers that had died by themselves. Neither was seen to hang.

**Fix.** Nothing calls `onExit` on a process that has ended. The first fix covered only the test's shell.

**Tests.** `ProcessesTest.doesNotWaitForTheNextHolderOfAnId`, with a stand-in for the process. The audit's and the shell's lines have no test of their own.
