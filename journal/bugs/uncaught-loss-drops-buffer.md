# An uncaught `Lost` makes a C++ readout drop its whole buffer

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A readout without a `try` met one `CONFLICT`. It aborted with nine tenths of its fragments unsent, and named only that loss.

**Cause.** `std::terminate` runs neither destructors nor exit functions.

**Fix.** The library chains a terminate handler, which does [what `exit` does](77-writers-at-exit.md) and then calls the earlier handler.

**Cost.** Such a program may take the timeout to abort. One that sets its own handler later should call the one that it replaces.

**Test.** `every_orderly_end_prints_the_losses` in `ending_test.cpp`.
