# The summary doesn't count what a writer's close gives up

Status: fixed

**Found by** the tester of the libraries, a model.

**How it showed.** A `close` timed out in a full buffer. 378 fragments ended in `UNKNOWN`, and the summary had none in doubt.

**Cause.** The C++ and Python writers reported only those that waited for a stopped group.

**Fix.** They report all that they give up. One that the gateway was still working on may count twice, like any put that is refused twice.

**Tests.** `all_that_a_close_gives_up_is_counted`, in the writers' tests of both libraries.
