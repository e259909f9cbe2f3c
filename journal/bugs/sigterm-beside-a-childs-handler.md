# A terminated child that handles SIGTERM itself can still lose its writer's fragments

Status: open

**Found by** the libraries' fixer, a model, as what is left of [another bug](pool-child-with-a-handler.md).

**How it shows.** A child of `multiprocessing` hasn't closed its writer, and ends without a word of the fragments in it, in two cases:

- It has just removed its own handler, and the library's thread, which looks every 20 ms, hasn't put its own back.
- Up to Python 3.12: its function has returned, Python waits for another of its threads, and its handler raises, as `sys.exit` does.

**Cause.** Python tells nobody that a handler has changed. And nothing runs between an interrupted `threading._shutdown` and `os._exit`.

**Tried.** The thread's look and a wait in the last finalizer, which mend the wider cases. That finalizer can't wait for other threads, since an executor's end only after it. Replacing `signal.signal` and `threading._shutdown` in the program's interpreter was not tried.

**Tests,** expected to fail: `test_a_child_that_is_terminated_just_after_it_removed_a_handler` and `test_a_child_whose_own_handler_exits_while_it_waits_for_a_thread` in `test_ending.py`.
