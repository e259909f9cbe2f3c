# `faulthandler` on SIGTERM, imported by name or on musl

Status: fixed

**Found by** the fixer of [the other cases](faulthandler-on-sigterm.md), a model.

**How it showed.** A child of `multiprocessing` registered `faulthandler` on SIGTERM after it had made its first writer.

- If it had imported `register` by name before that, the handler dumped all threads without a lock. On a cluster, 1 of 60 children with busy threads crashed in that on Python 3.11, with 0 of 50 fragments saved and none reported.
- On musl the child survived `terminate`. Nothing was lost.

**Cause.** The library replaced the name `faulthandler.register`, which an older name doesn't see. musl stores no concurrency level, so the signal's mark lay in its action, where `faulthandler` wiped it out.

**Fix.**

- The function itself is diverted, so every name leads to the library. It stays the same object, so `pickle` needs no help any more.
- One mark replaces the two. The handler is `l64a`, which writes its argument to a static buffer in both glibc and musl.

**Not taken.** Rebinding the names in all modules misses local ones. Having the watching thread register the handler anew loses its file, and leaves 20 ms open.

**Cost.** The library sets two fields of a CPython function object. It checks the layout first, and leaves a function of another kind alone. Native code that calls `l64a(15)` after the first writer is taken for the signal.

**Tests.** `test_so_does_one_that_is_registered_by_a_name_older_than_the_writer` and `test_such_a_child_whose_faulthandler_passes_the_signal_on` in `test_ending.py`, on Python 3.10 to 3.14.
The second has a stand-in for musl. On the real musl 1.2.3 only the mark was tried, in C, under a handler that chains as `faulthandler` does.
