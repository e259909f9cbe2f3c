# A Python exit function that is the first to import `threading` loses its puts in silence

Status: open

**Found by** a tester of the fixes, a model. 0.6.0 has it too.

**How it showed.** An exit function imported the library and put 100 fragments. None was saved, and the exit code was 0.

**Cause,** as read in the code. `threading` is then imported after its own shutdown, so the main thread looks alive.

**What is left.** Nothing has been tried yet. A program that imports the library at its top is safe.

**Tests.** `test_an_exit_function_that_is_the_first_to_import_threading` in `test_ending.py` is expected to fail.
