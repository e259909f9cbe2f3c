# Python's `close` in a signal handler loses the buffer if a finalizer waits for the interrupted code

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** A readout that was interrupted inside h5py saved 111 of 15,097 fragments, and `close` raised `UNKNOWN`.

**Cause.** The collector runs on whichever thread allocates. On the writer's, it ran a finalizer that needed a lock of the interrupted code. `close` took the sending over only if `on_outcome` held that thread.

**Fix.** It also does so while a collection waits, and finds every fragment wherever the thread has stopped. A writer without `on_outcome` then closes as usual.

**Wrong guess.** A callback of the collector could note its thread. But Python drops whatever is raised in one, such as the `KeyboardInterrupt` of a Ctrl-C. So the callback is a built-in method, which notes only the phase.

**Cost.** One call to that method at each start and end of a collection.

**Tests.** `ClientTest.test_a_close_saves_the_buffer_while_a_finalizer_holds_the_writers_thread`.
