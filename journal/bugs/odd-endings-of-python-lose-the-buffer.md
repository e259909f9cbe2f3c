# Some unusual endings of a Python or C++ program lose its writer's unconfirmed fragments

Status: open

Harm: loss

Meanwhile: call `flush` or `close` before such an ending. None of these fragments was answered `SAVED`, and the run's summary names the writer.

**Found by** an audit of the journal, and shown by the tester of suspected bugs, both models. 0.9.1 saved the first five.

**How it shows.** The fragments without an outcome are lost after:

- a handler that restores the default action and raises SIGTERM again;
- a chaining `faulthandler` that is older than the writer;
- a default action that is restored after the last put;
- `os._exit` just after SIGTERM;
- SIGTERM for a child that is no daemon, and made its writers on other threads;
- [a native handler](native-handler-older-than-the-writer.md) that is older than the writer, and passes SIGTERM on;
- in C++, [a terminate handler](terminate-handler-after-the-last-put.md) that is set after the last put, and ends the process.

**Cause.** In each, the kernel ends the process at the program's own request, as SIGKILL would, or a handler that isn't the library's decides so. Python offers no hook before `os._exit`, a change of action or another handler, and lets only the main thread set one.

**What failed.** 0.9.1 rewrote parts of the interpreter, and [killed healthy programs](../writers-endings.md).

**Why it is no limit.** It passed for one, as fragments survive only if they have left the process before `put` returns. But they can: in shared memory, which another process sends on once the writer's pipe has closed.
That was not built. It costs a process for each program, and a second sender in both libraries. One ending, SIGTERM with [two copies of the library](two-copies-of-the-python-library.md), needed no such thing, and is fixed.

**Test.** `test_a_child_whose_handler_restores_the_default_and_passes_the_signal_on` in `test_ending.py`, which is expected to fail.
