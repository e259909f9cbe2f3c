# A child that sent itself SIGTERM could hang, and lose its writer's fragments

Status: fixed

**Found by** a tester of the fixes, a model. It came with [an earlier fix](sigterm-beside-a-childs-handler.md), and was in no release.

**How it showed.** A child sent the signal from `on_outcome`, or under a lock that it takes. It ended after the timeout, with a notice, and 796 to 10,889 of 20,000 fragments saved.

**Cause.** The four calls that send signals were wrapped never to return, so that no `os._exit` could follow. That parked the writer's own thread, or the lock's holder.

**Fix.** Those wrappers are gone. Once SIGTERM has come, every way out closes the writers and then dies by that signal. That includes the program's own `os._exit`.

**An `os._exit` right there** is among [the endings that are not saved](odd-endings-of-python-lose-the-buffer.md).

**Cost.** The child runs on while its writers close, as it does after anybody else's SIGTERM.

**Tests.** In `test_ending.py`: `test_a_child_that_terminates_itself_in_the_way_of_on_outcome` and `test_a_child_whose_handler_passes_the_signal_on_and_exits`.
