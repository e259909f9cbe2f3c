# A Java shutdown hook under a read lock lost puts, and one that joined a future hung

Status: fixed

**Found by** a tester of the fixes, a model. It was left by [an earlier fix](java-hook-puts-under-a-lock.md).

**How it showed.** A hook held a read lock, and its callbacks took the write lock: 1 of 100 puts was saved, with the notice. Another held its callbacks' lock and joined a later put's future: the JVM never ended.

**Cause.** A late put stopped waiting only for a lock that its caller owns, and a read lock has no owner. A future was completed in the queue of callbacks, behind the one that was locked out.

**Fix.** A late put stops waiting once callbacks have awaited any lock or semaphore for 0.5 s, and after that no put waits for one that does. A late put's future is completed on the client's thread: nothing can depend on it yet.

**Not taken.** Half a second for each put: a hook that takes the lock anew each time would use up the deadline.

**Cost.** Such an exit takes 0.5 s longer. If the lock is a third thread's, the JVM may now halt before the callback runs. The put has its answer by then, and prints it if it is a loss.

**Tests.** `WriterScenariosTest.aJavaShutdownHookMayPutAndJoinUnderALockWithoutAnOwner`.
