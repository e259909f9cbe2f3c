# C++'s `close` or `flush` can hang in a signal handler

Status: limit

**Found by** an audit of the journal, and shown by the tester of suspected bugs, both models.

**How it shows.** The handler interrupts `malloc`, and the call has a loss or a timeout to report. It never returns.

**Why no fix exists.** Those calls report by throwing, and the C++ runtime allocates for every throw, under the lock that the interrupted code holds. No public interface throws without that. 0.9.1 [used the runtime's private ones](78-close-in-signal-handler.md), and still took locks in the handler.

`try_close` reports by its result, and [saves whatever locks are held](try-close-needs-the-allocator.md).
