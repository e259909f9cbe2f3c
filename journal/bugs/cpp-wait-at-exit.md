# C++'s wait at exit ignores signals, and gives no outcomes beside a frozen gateway

Status: fixed

**Found by** a tester of the fixes, a model. The first came with the fix of bug 77; 0.6.0 has the second too.

**How it showed.** With the gateway down, an exiting program outlived SIGTERM and Ctrl-C until its timeout. With it frozen, `on_outcome` heard of none of 100 fragments, and one line said that some may be unsaved.

**Causes.** `flush_all` held the lock of the set of writers while it waited, and so had to block all signals. And a call to the gateway read the time to give up only when it began, so a `close` couldn't end it early.

**Fix.**
- The set is fixed once the exit has begun, and its writers are never freed, so the wait needs no lock. A handler that calls `exit` during the wait would skip the rest of it, so the exit function first registers itself again.
- Every wait of the sender's link looks at the time to give up each 0.1 s: for the name, the connection, the handshake, a send or a reply.

**Not taken.** Shutting the socket down from the closing thread misses a dial, and a frozen gateway with TLS hangs just there.

**Cost.** A signal with its default action now kills a waiting program, and like any kill it prints nothing. A sender that waits for its gateway wakes ten times a second.

**Tests.** `a_signal_ends_the_wait_at_exit`, `a_handler_that_exits_during_that_wait_still_prints_the_losses` and `an_exit_beside_a_frozen_gateway_gives_each_outcome` in `ending_test.cpp`.
