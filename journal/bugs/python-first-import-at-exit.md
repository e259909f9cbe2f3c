# A Python exit function that is the first to import the library loses its puts in silence

Status: fixed

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** An exit function imported the library and put 100 fragments. None was saved, and the exit code was 0.

**Cause.** Python never calls what an exit function registers, so the library guessed at import whether the exit had begun: from a main thread that is no longer alive. That is wrong if `threading` is imported
after its own shutdown, if the import is on a thread that the exit function started, and in a child of `multiprocessing` that runs exit functions, as from 3.13.

**Fix.** The guess is gone. Python drops all registered exit functions just after the last has run, while threads still work. The library registers an object whose finaliser closes the writers that are open then.
A writer that is made later still, by a global's `__del__`, is refused, as its thread would never run. Tried on 3.10, 3.11, 3.13 and 3.14.

**Not taken.** Telling an exit function by the main thread's stack would take every embedded interpreter for one.

**Cost.** It relies on CPython's counting of references. Puts in such an exit function no longer wait one by one.

**Tests.** `test_an_exit_function_that_is_the_first_to_import_threading` and the three cases after it in `test_ending.py`.
