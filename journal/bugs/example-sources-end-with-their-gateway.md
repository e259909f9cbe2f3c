# The example sources exit when their gateway restarts

Status: fixed

**Found by** a tester of 0.17.0, a model.

**How it showed.** `source.cpp` and `source.py` exited with 1 when their gateway was restarted, though the source itself rides that out. Their events went to other workers.

**Cause.** `has_ended` and `read` throw while the gateway is away, and the examples' loops didn't catch that.

**Fix.** They go on after any error that passes, and give back an event that they couldn't read.

**Test.** `LibrariesTest.aSourceOutlastsItsGateway`. It stops the gateway of an idle source, so it doesn't reach a failed `read`.
