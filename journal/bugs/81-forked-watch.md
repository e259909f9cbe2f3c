# 81. A forked child's busy watch says "clear" for ever

Status: fixed

**Found by** the connectors tester, a model.

**How it showed.** A trigger made its watch and forked. With the cluster full, the child never paused.

**Cause.** The flag's thread stays with the parent, and reading the flag was the one call that didn't check for a fork.

**Fix.** In a child the watch says busy, which leads to `wait_until_clear`, and that raises. C++ counts forks with `pthread_atfork`, so that `busy` needs no system call.

**Cost.** One more atomic read in C++, and a `getpid` in Python.

**Test.** `aForkedChildsWatchSaysBusy` in `WriterScenariosTest`.
