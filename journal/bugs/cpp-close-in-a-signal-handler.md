# C++'s `close` or `flush` can hang in a signal handler

Status: limit

**Found by** an audit of the journal, and shown by the tester of suspected bugs, both models.

**How it shows.** The handler interrupts `malloc`, and the call has a loss or a timeout to report. It never returns.

**Why no fix exists.** Those calls report by throwing, and the C++ standard allows no throw in a signal handler ([support.signal]). In practice the runtime allocates for every throw, and for a rethrow too, under the lock that the interrupted code holds. 0.9.1 [used the runtime's private ones](78-close-in-signal-handler.md), and still took locks in the handler.

`try_close` reports by its result, and [saves whatever locks are held](try-close-needs-the-allocator.md).
