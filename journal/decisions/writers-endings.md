# What a writer promises when its program ends

0.9.1 promised to save a terminated child's fragments whatever handlers it had, and let a C++ signal handler call `close` inside `malloc`. Each tester found another case, and each fix reached deeper.
Python rewrote a built-in function in memory, replaced `os._exit` and `signal.signal`, and used `l64a` as a signal handler. That broke `faulthandler.register` on 3.15, and `l64a(15)` killed the process.
C++ took mutexes and threw in handlers. [One case](../bugs/native-handler-older-than-the-writer.md) had no fix at all, and SIGKILL never will.

So the promise is now in two parts: ordinary endings save, and all others are on record.

## Ordinary endings

| Python option | |
|---|---|
| A handler of SIGTERM that closes the writers | It may interrupt the holder of a lock that `on_outcome` needs. And it never runs while the main thread is in native code, so `Pool.terminate` would hang |
| A handler and `set_wakeup_fd`, which wake a thread | Chosen. If the main thread can't restore the default action within a second, the exit code is 143 and not -15 |
| A thread that joins the main one, for a forked child's normal end | A handler's `sys.exit` skips the wait for threads |
| `multiprocessing.util.Finalize` | Chosen. It is exported, though not in Python's manual, and up to 3.12 the only hook there |
| Shared memory, and a process that sends it when a pipe closes | It outlasts SIGKILL, but costs a process for each child. [A later trial](../bugs/odd-endings-of-python-lose-the-buffer.md) has the numbers |

Only the chosen ones were built then. Only a main thread can set a handler. In a pool whose first writer is made on another, each put therefore waits for its outcome, with a warning.

On Python 3.10, 3.11, 3.13 and 3.15, 24 pools that were terminated and 3 executors, of all three start methods, saved 10,800 of 10,800 fragments on a real cluster. None was listed as unclosed.

In C++, `try_close` and the exit functions only set atomics and wait on a futex. The writer's thread prints the losses. So `Thrower` and the mutex around the list of writers are gone.

These endings saved in 0.9.1, and are now only recorded: a handler that restores the default action and raises the signal again, a chaining `faulthandler` older than the writer,
a default action that is restored after the last put, `os._exit` just after SIGTERM, SIGTERM for a second copy of the library, and SIGTERM for a child that is no daemon and made its writers on other threads.
Before Python 3.13, so was a handler's `sys.exit` while a child waits for its threads. The manual advises that call, so the child's finalizer now wraps the program's handler.

A tester, a model, then found five gaps, now closed. A thread made a child's first writer after its finalizers. asyncio restored the default action, so `put` sets the handler again.
A writer greeted before it was guarded, and one made during a C++ exit never signed off: both were listed falsely. And a forked C++ helper kept its dead parent's connection open.

### Two endings that stay recorded

**A child that is no daemon, with writers from other threads only, is terminated.**

| Option | Why not |
|---|---|
| `faulthandler.register` into a pipe, the one handler that any thread may set | Tried on 3.11 and 3.13: it wakes a thread. But it is lost when the program sets a handler and restores the old one, or registers its own dump. And if the signal reaches a native thread, the child survives `terminate` |
| Each put waits, as in a pool | Every threaded readout in a plain `Process` would fall to one put for each round trip, though most are never terminated |
| A handler in each child that has imported the library | A child with no writer would survive `terminate` while native code holds the interpreter's lock |

**The default action is restored after a pool task's last put.** The kernel then kills at once. No code of the library runs on the main thread in between, and no other thread can set Python's handlers.
Only puts that wait would save it, in every pool.

## The record

A writer introduces itself with a random number and the count of its connections, and says when it has closed.

| Option | |
|---|---|
| The gateway waits some seconds for a writer to return, and then reports it | A gateway that is terminated just after its readouts would report none, and it can't see a return through another gateway |
| The gateway reports at once, and the controller shows the record after 5 s | Chosen. The count of connections orders the news from different gateways |
| The controller keeps a roster of open writers, with heartbeats | It alone would see a writer die together with its gateway. But it can't tell that from a gateway that is slow to restart. [Added in 0.15.0](../bugs/writer-that-dies-with-its-gateway.md) all the same |

A writer used to dial only for a fragment. An idle one would then stay on record after a broken connection, and one that died just after its first put was never known.
So `writer` waits up to a second for its first dial, and an idle writer repeats its greeting each second.

The list is bounded for the whole cluster, not for each run: a site that kills its 400 readouts at the end of every run would otherwise grow the controller without end.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A writer that is killed loses the fragments that it had taken but not yet saved. Some 6 s after its connection ends, the summary lists its name,
and the highest event of which it saved a fragment. Lower events may lack its fragments too, if those had been refused.

- A writer that reconnects within 5 s is never listed. One that was cut off for longer leaves the list when it is back, and stays if it closes first.
- The cluster lists its latest 2,048, and only counts older ones.
- Only a running gateway sees an ending. A writer that dies together with its gateway, or never reached it, is missing.
