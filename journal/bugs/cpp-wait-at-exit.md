# C++'s wait at exit ignores signals, and gives no outcomes beside a frozen gateway

Status: open

**Found by** a tester of the fixes, a model. The first came with the fix of bug 77; 0.6.0 has the second too.

**How it showed.** With the gateway down, an exiting program outlived SIGTERM and Ctrl-C until its timeout. With it frozen, `on_outcome` heard of none of 100 fragments, and one line said that some may be unsaved.

**Cause,** as read in the code. `flush_all` waits with all signals blocked. And it tells the sender to give up only once the deadline has passed, when that is inside a call with a whole timeout of its own.

**What is left.** Nothing has been tried yet.

**Tests.** `a_signal_ends_the_wait_at_exit` and `an_exit_beside_a_frozen_gateway_gives_each_outcome` in `ending_test.cpp` are expected to fail.
