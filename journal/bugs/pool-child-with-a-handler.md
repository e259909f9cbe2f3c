# A pool's child with its own handler for SIGTERM loses fragments in silence

Status: fixed

**Found by** the libraries tester, a model.

**How it showed.** With a handler that calls `sys.exit(0)`, 6 of 12 runs saved 1,548 to 3,833 of 4,000 fragments, on Python 3.10 to 3.12. So it went with a handler that was set and removed again.

**Cause.** The child is told to end first, and waits in `threading._shutdown` for the thread that closes its writer. The handler's exception ends that wait, and `os._exit` follows. Removing a handler also removed the library's.

**Fix.** The child waits once before that, in its last finalizer. An exception can end only one of the two waits. The library [puts its handler back](sigterm-of-a-helper-kills-the-readout.md). [The fix of two narrower cases](sigterm-beside-a-childs-handler.md) has replaced that wait.

**Cost.** None.

**Tests.** `test_a_child_that_had_a_handler_for_a_while` and `test_a_child_whose_own_handler_exits_while_it_ends` in `test_ending.py`. The second fails without the fix only up to Python 3.12.
