# A native handler that is older than a child's writer passes SIGTERM to the real default

Status: open

**Found by** a tester of the fixes, a model.

**How it shows.** Native code, such as a driver, sets a handler that tidies up, puts back the action that it found, and raises SIGTERM again. A child of `multiprocessing` then makes its first writer, and is terminated.
It dies at once: 0 of 50 fragments were saved, and none was reported. None had been answered `SAVED`.

**Cause.** The library stands in for the default action only from the first writer on. The driver has kept the real default in its own memory, and sets it without Python.

**What was weighed.** None of these was built.

- The watching thread replaces a real default within 20 ms, but the driver raises the signal in microseconds.
- The library's handler could go over the driver's, close the writers, and then call it. But nothing tells that handler from one after which the program runs on and needs its writers.
- Standing in from the import on would change SIGTERM for programs with no writer, and still miss an older driver.

**What is left to try.** Go over the driver's handler, and only flush before calling it. That delays every native handler, and misses puts that come meanwhile.

**Test.** `test_a_child_whose_older_native_handler_passes_the_signal_to_the_default` in `test_ending.py` is expected to fail.
