# SIGTERM hides that an archiver's mover left files

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** The archiver exited with 143 either way, and a signal is its only way to end.

**Cause.** The JVM sets the exit code as its shutdown begins.

**Fix.** The shutdown hook ends the process with 1 if files were left.

**Test.** `MainJobIT` stops an archiver whose destination takes no file.
