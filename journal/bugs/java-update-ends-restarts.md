# After an update of Java, a server restarted no node and an archiver shipped nothing

Status: fixed

**Found by** the tester of outside programs, a model.

**How it showed.** A killed node was still down after 70 s, and none of 50 events was shipped. Both services stayed up, so systemd didn't restart them.

**Cause.** A JVM starts children through `jspawnhelper` in its own folder, which the update had removed or changed.

**Fix.** Services start children with `vfork`, which needs no helper. Java 25 warns that it will drop that, so there they use `fork`. Whatever the cause, a server exits with 1 once none of its nodes runs and each has failed to start three times in a row.

**Not chosen.** Exiting at the first failed start would stop a server's healthy nodes for one that died.

**Not chosen either.** `fork` on every Java would be one rule fewer. But starting `true` from a heap of 2 GiB took 106 ms with it, against 0.8 ms, as medians of 15 on Java 17. With 64 MiB it took 5 ms. An archiver pays that for each file that it ships, so only Java 25 and later do.

**Cost.** A server that is run by hand no longer waits for its drives if all are missing.

**Tests.** `ServerIT.aNodeIsRestartedAfterAnUpdateOfJava` and `aServerThatCanStartNoNodeExits`.
