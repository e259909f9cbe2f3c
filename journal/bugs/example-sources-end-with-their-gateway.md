# The example sources exit when their gateway restarts

Status: open

Harm: stall

Meanwhile: in your own program, catch the errors of `has_ended` and `read`, and go on.

**Found by** a tester of 0.17.0, a model.

**How it shows.** `clients/cpp/examples/source.cpp` exits with 1 when its gateway is restarted, though the source itself rides that out. Its events go to other workers. Python's example makes the same calls, and was not tried.

**Cause.** `has_ended` and `read` throw while the gateway is away, and the examples' loops don't catch that.

**Test.** None yet.
