# Ctrl-C leaves a Python source unable to close

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** Of 600 interrupted filters, 6 hung in `close`, and 21 noted a verdict that was never sent.

**Cause.** `next` and `done` kept the loop's books in several steps on the program's thread, where a signal's handler may raise between any two. A handler that called `close` also waited for threads that needed the lock which it had interrupted.

**Fix.** The program's calls take no lock, and each takes effect in one atomic step on a queue. A thread of the source's own keeps the books.

**Rejected.** Mending half-done steps in `close` would not have helped a program that catches the interrupt and goes on, nor a handler that closes.

**Cost.** One more thread for each source.

**Test.** `signalled_source.py`, which interrupts or closes at every line of the calls.
