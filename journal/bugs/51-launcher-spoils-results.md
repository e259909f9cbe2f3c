# 51. The launcher's caches and failures spoiled starts and results

Status: fixed

**Found** by the field tester, a model.

**How it showed.** A damaged record of classes crashed every start of a node. A failed fork ended with 2, which the systemd unit never restarts. On a full disk, a put that was saved exited with 1, and a get printed the JVM's complaint after the fragment.

**Cause.** The JVM maps a record unchecked. The shell's own code for a failure is 2. A command wrote its record as it exited, in its own JVM.

**Fix.** Each record has a checksum beside it, and one that doesn't match is made again. A failure of the launcher, or of the checkout's `./evbuf`, exits with 1.
A command only lists its classes. Another JVM then makes the record, and its output and code are thrown away.

**Cost.** Each command and start reads its record once for the checksum.

**Tests.** `LauncherIT`. It damages a command's record; a node's goes through the same check.
