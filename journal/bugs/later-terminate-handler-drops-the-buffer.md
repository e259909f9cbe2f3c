# A terminate handler that is newer than a C++ writer drops its buffer

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** A readout made its writer, set a handler that logs and aborts, put 20,000 fragments and threw. Only 118 were saved.

**Cause.** The library set its own handler once.

**Fix.** Each put, and each turn of the writer's thread, puts a hook before the program's present handler. Each handler has its own hook: with one for all, a handler that calls the one it displaced would loop. [A handler that is set after the last put](terminate-handler-after-the-last-put.md) is an open bug.

**Test.** Two cases in `ending_test.cpp`.
