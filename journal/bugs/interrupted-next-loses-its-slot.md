# An interrupt that is caught from Python's `next` can lose a slot

Status: open

Harm: stall

Meanwhile: Close the source after an interrupt, and make a new one. Or let the signal's handler set a flag, and not raise.

**Found by** the sources' tester, a model.

**How it showed.** A filter with one slot caught Ctrl-C and went on. After about one in 1,400 signals, its source gave no more events, though 29,000 were ready. An event that the program never saw stayed claimed and renewed.

**Cause.** `_take_event` takes the event off the queue and marks its slot. A handler may raise between that and the return of `next`, as in its `finally`. Nothing puts the event back. [An earlier fix](interrupted-python-source-never-closes.md) only ensures that `close` releases it.

**What is left.** All of it. Putting the event back on any exception would narrow the window, but not close it at the return itself.

**Test.** `test_it_goes_on_after_an_interrupt_as_next_returns` in `signalled_source.py`, marked as expected to fail.
