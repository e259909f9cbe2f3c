# In a signal handler, C++'s `try_close` can time out and lose its buffer if threads share an allocator's arena

Status: open

Harm: loss

Meanwhile: Have the handler set a flag, and close the writer in the main loop. Or leave `MALLOC_ARENA_MAX` unset.

**Found by** the libraries' tester, a model.

**How it shows.** With `MALLOC_ARENA_MAX=1` and SIGTERM inside `malloc`, 5 of 12 readouts waited out their timeout, printed a warning, and lost 18 to 157 unconfirmed fragments.

**Cause.** `try_close` waits for the writer's thread, which needs the lock that the interrupted thread holds.

**What was weighed.** None of these was built.

- A private allocator would cover the library's containers, but not hiredis, OpenSSL, exceptions or `on_outcome`.
- The handler could send the encoded fragments itself, but not through TLS.
- `mallopt` could allow another arena, but overrides the site's choice for the whole program.
- A sender in another process would serve every case, and is a new design.

**Test.** `HeldLocksTest.aSignalHandlerSavesItsWriterFromInsideMalloc` is expected to fail.
