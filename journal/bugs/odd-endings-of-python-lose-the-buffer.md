# Some unusual endings of a Python or C++ program lose its writer's unconfirmed fragments

Status: limit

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

**What failed.** 0.9.1 rewrote parts of the interpreter, and [killed healthy programs](../decisions/writers-endings.md).

**What was tried in the same process.** Each hook ran in a small program on Python 3.11 and 3.13, with a stand-in for the close. None serves its ending and also leaves healthy programs alone.

| Ending | Hook | What happened |
|---|---|---|
| The handler raises SIGTERM again | Wrap the handler, and save first | It runs in time. But setting it removes a driver's handler or `faulthandler` that lies over the program's. Restoring the action through `ctypes` mends that (tried on one version), but `getsignal` no longer gives the program its own handler. And every handler would wait for the gateway, even one that only sets a flag |
| | Block SIGTERM while the handler runs | It catches `raise_signal`, but not `os.kill` if there is another thread. A helper that the handler starts inherits the mask, and survives `terminate` |
| | An audit hook | It hears `os.kill`, but not `raise_signal`, and can never be removed |
| An older `faulthandler` | Register it anew, over the library's handler | Python doesn't tell its file or whether it chains. A program that only dumped its threads then died of the signal |
| The default is restored | An audit hook | `signal.signal` raises no event |
| | Block SIGTERM for good, and `sigwait` | It works until the program has a thread that doesn't block it. Every helper survives `terminate` |
| `os._exit` | An audit hook | It raises no event |
| | `sys.setprofile` | It sees the call, but not on a thread that already runs. A loop of built-in calls took 8 to 9 times as long |
| Writers on other threads | `Py_AddPendingCall`, to set the handler on the main thread | It never ran while that thread waited in `join` |
| | `sigwait` on a thread | The kernel gives the signal to the main thread, which doesn't block it |

Nothing new was tried for [the native handler](native-handler-older-than-the-writer.md), whose file has an attempt, or for [C++](terminate-handler-after-the-last-put.md), where no code of the library runs in time.

**What was tried with a second process.** Commit `18fdbbec` gives each Python writer a ring in shared memory. Another process waits for a pipe to close, and then sends what has no outcome. Each child put 3,000 fragments of 2 KiB into three nodes, and ended at once. There were two runs of each.

| Saved after | Today | The trial |
|---|---|---|
| A handler that raises SIGTERM again | 401, 987 | All |
| An older `faulthandler` | 1,747, 2,995 | All |
| A restored default | 350, 1,009 | All |
| `os._exit` | 0, 2,537 | All |
| Writers on other threads | 512, 1,231 | All |
| An older native handler | 1,953, 2,982 | All |
| SIGKILL | 512, 2,510 | All |
| SIGKILL for both processes, as at a container's end | 1,024, 2,119 | 424, 1,583 |

So it serves all six of Python's endings, though not the end of a container. It was not taken, since every program would pay:

- A put took 11.8 to 13.3 µs of CPU time, against 9.3 to 9.5. Each writer took 74 MiB of shared memory, and a process of 24 MiB.
- A healthy program died of SIGBUS with a `/dev/shm` of 64 MiB, which is usual in containers. One of the two Pythons has no `memfd_create`.
- A healthy program that calls `os.wait` until it has no child hung.
- By its design, one old fragment without an outcome fills the ring, and stops puts for healthy groups. And the process sends on after its readout was killed, with nobody to hear the outcomes.

The ring could be reserved at the start and freed out of order, and the process could be detached. That would be a new design for the writers of both libraries, and was not tried.
One ending, SIGTERM with [two copies of the library](two-copies-of-the-python-library.md), needed no such thing, and is fixed.

**Why it is a limit.** Nothing that is lost was answered `SAVED`, and the program itself asked to die at once. No code of the library runs in time, and each cure that was tried killed or hung healthy programs. A second process would only move the same limit to that process's end. So no more hooks are added, and the promise is `UNCLOSED`.

**Tests.** `test_unclosed.py` and `unclosed_test.cpp` show that the summary names the writer and its last event after each of these endings. They replace a test that demanded the save, and was expected to fail.
