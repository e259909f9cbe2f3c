# A native handler that is older than a child's writer passes SIGTERM to the real default

Status: duplicate

The fragments are still lost, as one case of [a limit](odd-endings-of-python-lose-the-buffer.md).

**Found by** a tester of the fixes, a model.

**How it shows.** Native code, such as a driver, sets a handler that tidies up, puts back the action that it found, and raises SIGTERM again. A child of `multiprocessing` then makes its first writer, and is terminated.
It dies at once: 0 of 50 fragments were saved, and none was reported. None had been answered `SAVED`.

**Cause.** The library stands in for the default action only from the first writer on. The driver has kept the real default in its own memory, and sets it without Python.

**What was weighed.** None of these was built.

- The watching thread replaces a real default within 20 ms, but the driver raises the signal in microseconds.
- The library's handler could go over the driver's, close the writers, and then call it. But nothing tells that handler from one after which the program runs on and needs its writers.
- Standing in from the import on would change SIGTERM for programs with no writer, and still miss an older driver.

**What was tried.** A second mark went over the driver's handler. On that mark the watching thread flushed the writers, made later puts wait for their outcomes, and then raised the signal under the driver's handler.
On a cluster it only moved the loss, in 4 of 4 children each:

| The driver | Today | With the attempt |
|---|---|---|
| Passes the signal on | Dies, 0 of 50 saved | Dies, 50 saved |
| Keeps the interpreter's lock until its handler has set a flag | Ends well, 50 saved | Hangs until it is killed, 0 saved |

**Why no order serves both.** The first handler must run after the writers, which need the interpreter's lock. The second must run before they can have it. Their actions look alike, so only running them tells them apart,
and the first doesn't come back. That leaves a sender outside the interpreter or the process, which is a new design for a library in pure Python.

**Fix.** The promise changed: see [writers' endings](../decisions/writers-endings.md). The library leaves such a handler alone, so the child still dies at once, and what it had not saved is gone.
But the run's summary now names the writer, and its last saved event.

**Test.** `test_unclosed.py` has this ending among eight.
