# A terminated child that handles SIGTERM itself can still lose its writer's fragments

Status: duplicate

That fix was taken out in 0.10.0, as it rewrote the interpreter. A handler that raises still saves. One that restores the default action doesn't: [a limit](odd-endings-of-python-lose-the-buffer.md).

**Found by** the libraries' fixer, a model, as what was left of [another bug](pool-child-with-a-handler.md). The next fixer, a model, found the last two cases.

**How it showed.** A program hadn't closed its writer, and ended without a word of the fragments in it. On a cluster, 10 of 12 children saved at most 4,096 of 10,000.

- A child of `multiprocessing` had just removed its own handler, and the library's thread, which looks every 20 ms, hadn't put its own back.
- Up to Python 3.12: its function had returned, Python waited for another of its threads, and its handler raised, as `sys.exit` does.
- Its handler set the default and sent the signal again.
- In any program, a handler raised while the exit function closed the writer.

A handler that was set within 20 ms of the signal also wiped out its mark, so the child lived on.

**Cause.** Python tells nobody that a handler has changed. Nothing runs between an interrupted `threading._shutdown` and `os._exit`. And the close ran on the thread that runs handlers.

**Fix.** Three rules replace the waits that polled for other threads, and the finalizer:

- Each writer has a thread that closes it at the end. The exit only waits for those, and goes on waiting if a handler raises. Ctrl-C ends the wait, and prints how many fragments may be unsaved.
- In a child with a writer, the `os._exit` of `multiprocessing` is such an exit.
- In such a child, asking `signal` for the default sets the library's handler, with no moment between. The program sees `SIG_DFL` in its place. A SIGTERM that it sent itself didn't return, which [was a mistake](child-that-terminates-itself.md).

**What is a kill.** Native code that sets the default with `sigaction` or C's `signal` has asked the kernel for a kill, and nothing tells the library. Its thread still takes the signal back within 20 ms.
Native code that restores what it found restores the library's handler.

**Not taken.** Wrapping `threading._shutdown` comes too late for a thread that makes the first writer after the function has returned. A plain function in place of `os._exit` could be interrupted
before its `try`, and the child would run on in its parent's code, so it is a generator's `send`. A handler of Python's alone would wait for native code.

**Cost.** An idle thread for each writer. In a child with a writer, `signal.signal`, `getsignal` and `os._exit` are wrapped. Writers now close side by side.

**Tests.** In `test_ending.py`: `test_a_child_that_is_terminated_just_after_it_removed_a_handler`, `test_a_child_whose_own_handler_exits_while_it_waits_for_a_thread`,
`test_a_child_whose_handler_passes_the_signal_on_and_exits`, `test_a_child_sees_the_handlers_that_it_set`, `test_a_handler_that_is_set_just_after_the_signal_does_not_undo_it` and
`test_a_program_whose_handler_raises_while_it_ends`. On a cluster, 36 of 36 children saved everything: three cases, three start methods, and Python 3.11, 3.12.2 and 3.13.
