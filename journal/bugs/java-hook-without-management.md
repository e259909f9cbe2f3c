# A Java shutdown hook's puts died on a runtime without `java.management`

Status: fixed

**Found by** a tester of the fixes, a model. It came with [an earlier fix](java-hook-puts-under-a-lock.md), and was in no release.

**How it showed.** In a small image the hook's first put threw `NoClassDefFoundError`, and 1 of 100 was saved.

**Cause.** A late put asked that module who owns the lock that its callback awaits.

**Fix.** It [no longer asks for an owner](java-hook-under-a-read-lock.md), where the cost is given too.

**Tests.** The Java drivers of `WriterScenariosTest` and `WorkerScenariosTest` now run without that module.
