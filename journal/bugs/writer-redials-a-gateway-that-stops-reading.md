# C++ and Python writers redial a gateway that has only stopped reading

Status: fixed

**Found by** the design reviewer, a model, against a mock.

**How it showed.** A real gateway kept two Python writers' batches waiting for 18 s. The writer of 0.9.1 got `ETIMEDOUT` after 11 s, which put its batches in doubt and cost its place in the queue. The mended one dialled once.

**Cause.** `TCP_USER_TIMEOUT`, which [finds a machine that drops packets](gateway-machine-drops-packets.md), also fires on a closed window whose probes are all answered.

**Fix.** The option is gone. While a socket waits, it reads `TCP_INFO` eight times in each span of silence, and fails only if a segment or a probe has been unanswered for all of it.

**Cost.** A machine that dies while a reply is awaited is found up to a second later. One that dies behind a closed window is found only from TCP's next probe, and those back off.

**Tests.** `a_writer_stays_with_a_gateway_that_stops_reading`, in `link_test.cpp` and `test_link.py`.
