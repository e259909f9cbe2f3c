# A Java shutdown hook that puts under its callback's lock holds the exit up

Status: open

**Found by** a tester of the fixes, a model. It came with [the fix for hooks' puts](java-puts-from-a-shutdown-hook.md), which is kept, since those were lost in silence.

**How it showed.** The exit took 6 to 8 s, not 0.5, and printed that puts may be unsaved. None was lost.

**Cause.** A late put waits for its callback, which waits for the lock that the caller holds.

**What was considered.** Waiting only for the answer, not for the callback. The JVM could then halt before a loss is reported, and the next put under that lock would meet the client's thread still held up in this one's callback.

**Tests.** `WriterScenariosTest.aJavaShutdownHookMayPutUnderItsCallbacksLock` is expected to fail.
