# Refused puts of a Java shutdown hook are missing from the summary

Status: open

**Found by** a tester of the fixes, a model.

**How it showed.** A readout's shutdown hook put 20 fragments into a closed run, and didn't close its client. Each got `RUN_CLOSED`, and the summary counted none.
The same puts just before the exit were all counted. No saved fragment is lost.

**Cause.** `ExitHook` [reports refusals](terminated-gateway-drops-counts.md) once, at the end of its own wait. A later put waits for its result, but for no report.

**Not fixed,** as it was found too late for an attempt. Each late put would have to wait for the controller too, which must not use up the time that the next puts need to be saved.

**Test.** `MainJobIT.aShutdownHooksRefusalsAreReported` is expected to fail.
