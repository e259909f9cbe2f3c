# After an update of Java, a server restarted no node and an archiver shipped nothing

Status: fixed

**Found by** the tester of outside programs, a model.

**How it showed.** A killed node was still down after 70 s, and none of 50 events was shipped. Both services stayed up, so systemd didn't restart them.

**Cause.** A JVM starts children through `jspawnhelper` in its own folder, which the update had removed or changed.

**Fix.** The launcher has both commands start children with `vfork`, which needs no helper. Whatever the cause, a server exits with 1 once none of its nodes runs and each has failed to start three times in a row.

**Not chosen.** Exiting at the first failed start would stop a server's healthy nodes for one that died.

**Cost.** A server that is run by hand no longer waits for its drives if all are missing.

**Tests.** `ServerIT.aNodeIsRestartedAfterAnUpdateOfJava` and `aServerThatCanStartNoNodeExits`.
