# Java: puts from a shutdown hook were lost in silence

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** A hook put 100 fragments 50 ms into the exit. One was saved, nothing was printed, and the exit code was 0.

**Cause.** The client's own hook runs beside the others, and ended the first time that it saw no put. The JVM halts as soon as the last hook has ended.

**Fix.** A put that comes after that hook's wait waits for its result itself, as in C++ and Python. All waits of one client share one deadline. After it the client prints that results may be missing, and waits no more.

**What failed,** as a tester of the fix, a model, showed. Each thread took its own wait off the deadline, so 16 threads gave up after 0.6 s. Time now counts once. And a late put waited until its client had no put at all, so 100 threads starved each other on a busy machine. It now waits for its own result.

**Rejected.** Waiting without a bound: a hook that puts a long queue and then awaits it would go one put at a time, and might be killed for taking too long. Keeping the client's hook alive while others run: Java doesn't say which threads are hooks.

**Cost.** Two volatile reads for each put. An exit with late puts can take 6 s longer.

**Tests.** `WriterScenariosTest.putsOfJavasShutdownHooksAreSaved`.
