# Six unusual endings of a Python program lose its writer's unconfirmed fragments

Status: limit

**Found by** an audit of the journal, and shown by the tester of suspected bugs, both models. 0.9.1 saved them.

**How it shows.** The fragments without an outcome are lost, and the run's summary names the writer, after:

- a handler that restores the default action and raises SIGTERM again;
- a chaining `faulthandler` that is older than the writer;
- a default action that is restored after the last put;
- `os._exit` just after SIGTERM;
- SIGTERM with a second copy of the library;
- SIGTERM for a child that is no daemon, and made its writers on other threads.

**Why no fix exists.** In each, the kernel ends the process at the program's own request, as SIGKILL would, or a handler that isn't the library's decides so. Python offers no hook before `os._exit`, a change of action or another handler, and lets only the main thread set one. So the fragments survive only if they have left the process before `put` returns, which is what `Client.put` and `flush` are for, or if the library rewrites the interpreter. 0.9.1 did that, and [killed healthy programs](../writers-endings.md).

None of these fragments was answered `SAVED`.
