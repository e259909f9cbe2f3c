# The launcher's non-blocking outputs lost the output of commands

Status: fixed

**Found by** a tester of the fixes, a model. It came with a fix for [the thread dump](thread-dump-into-stalled-log.md), and was in no release.

**How it showed.** Into a pipe that was full for a moment, `node declare-lost` and a service's usage errors said nothing. If a script's output was a socket, as under systemd, later commands lost theirs too:
a `scan` gave 10,454 of 1,188,890 bytes. A service also lost an inherited descriptor 8, and with it a lock of `flock`.

**Cause.** The mode belongs to the open file, which programs share, and a socket can't be opened anew. Only a running service's log waited for room. The launcher borrowed descriptor 8.

**Fix.** That change is undone. No variant of it is harmless on a socket, which is where systemd puts a log.

**Cost.** The thread dump's bug is open again.

**Tests.** `StalledLogIT.aServiceLeavesWhatItInheritsAsItWas`.
