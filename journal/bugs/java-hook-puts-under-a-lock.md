# A Java shutdown hook that puts under its callback's lock holds the exit up

Status: fixed

**Found by** a tester of the fixes, a model. It came with [the fix for hooks' puts](java-puts-from-a-shutdown-hook.md).

**How it showed.** The exit took 6 to 8 s, not 0.5, and printed that puts may be unsaved. Any further put under that lock was indeed not sent.

**Cause.** A late put waits for its callback, which waited for the caller's lock, on the client's only thread.

**Fix.** Once the client's own hook has done its wait, callbacks of puts run in order on another thread, so the client's goes on. A put still waits for its callback, unless the JVM says that this thread waits for a lock
which the caller owns. It then returns with its answer in, and prints that if it is a loss, since the JVM may halt before the callback runs.

**Not taken.** Running the callback on the caller's thread: one that calls `System.exit` would hang its hook, and so the exit, for good. Waiting only for the answer would let the JVM halt before ordinary callbacks have run.

**Where it ends.** A read lock or a semaphore has no owner, so [a later fix](java-hook-under-a-read-lock.md) replaced that question.

**Cost.** Each put has one more small object and a volatile write, since the hook may end while it is being made.

**Tests.** `WriterScenariosTest.aJavaShutdownHookMayPutUnderItsCallbacksLock`, which runs a JVM against a cluster. It now makes ten puts, of which one is refused.
