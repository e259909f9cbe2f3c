# Refused puts of a Java shutdown hook are missing from the summary

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** A readout's shutdown hook put 20 fragments into a closed run, and didn't close its client. Each got `RUN_CLOSED`, and the summary counted none.
The same puts just before the exit were all counted. No saved fragment is lost.

**Cause.** `ExitHook` [reports refusals](terminated-gateway-drops-counts.md) once, at the end of its own wait. A later put waits for its result, but for no report.

**Fix.** A late put also waits until the controller has heard of the refusals so far. Those waits have one second in all, apart from the deadline that the next puts need.

**Test.** `MainJobIT.aShutdownHooksRefusalsAreReported`.
