# Two copies of the Python library lose a child's last fragments

Status: fixed

The first fix was taken out in 0.10.0, so a child that was terminated lost the second copy's buffer again. That passed for a limit, but needs no hook that Python lacks.

**Found by** a tester of the fixes, a model. 0.9.0 has it too.

**How it showed.** A child of `multiprocessing` had a writer from each of two copies of the library, which it imported twice. A package that brings its own copy would do the same.
On a cluster with Python 3.11, 25 of 50 fragments were saved and none was reported: in 10 of 10 children that returned, and in 2 of 10 that were terminated. With one copy, all were saved.

**Cause.** Each copy knew only its own writers, but a process has one end. The later copy replaced the earlier one's step before `os._exit`, and the first to see SIGTERM's mark cleared it and ended the process.

**Fix.** The copy that hears SIGTERM closes the writers of all. At any other end, each closes its own.

**What failed.** At first all copies shared one set of writers. A tester, a model, found that a later copy then closed the first one's before the program's exit functions had put (`test_a_later_copy_of_the_library_leaves_the_writer_to_exit_functions`).

**Cost.** An attribute on `sys`, which later versions must keep. A copy of 0.15.0 or earlier takes no part.

**Tests.** In `test_ending.py`, `test_a_terminated_child_whose_second_copy_has_the_fragment` failed before. `test_a_child_with_writers_from_two_copies_of_the_library` has a child that returns.
