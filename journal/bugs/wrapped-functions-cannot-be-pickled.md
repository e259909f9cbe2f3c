# `faulthandler.register` can't be pickled after a child's first writer

Status: fixed

**Found by** a tester of the fixes, a model. It came with [the fix for `faulthandler`](faulthandler-on-sigterm.md).

**How it showed.** A spawned pool with that function as its initializer raised `PicklingError`.

**Cause.** `pickle` sends a function by its name, and checks that the name leads to it. The library's wrapper had no such name, and had taken the real function's. The wrapper of `os._exit` had none either.

**Fix.** Both wrappers bear the names that they stand under, so another process gets its own functions. The real `register`, which a program may hold from before, goes by its name in the library's module.

**Test.** `test_a_child_can_pickle_the_functions_that_its_writer_wraps` in `test_ending.py`.
