# An uncaught `Lost` in C++ hangs, and still drops the buffer

Status: fixed

**Found by** a tester of the fixes, a model. It is the case that [an earlier fix](uncaught-loss-drops-buffer.md) was meant for.

**How it showed.** A readout without a `try` met a conflict, hung for 36 s, and aborted with 15,000 of 20,000 fragments unsaved.

**Cause,** as read in the code. An exception without a handler unwinds nothing, so the flush at the end waited for the thrower's own locks. The earlier test called `std::terminate` directly.

**Fix.** Losses are thrown after their locks are let go.

**Tests.** `a_loss_that_nobody_catches_ends_the_program_at_once` in `ending_test.cpp`.
