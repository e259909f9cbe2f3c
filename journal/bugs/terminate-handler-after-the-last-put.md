# A terminate handler that is set between the last put and the exception runs first

Status: duplicate

This is one case of [a limit](odd-endings-of-python-lose-the-buffer.md).

**Found by** the fixer of [the wider bug](later-terminate-handler-drops-the-buffer.md), a model.

**How it shows.** By reasoning: a program puts, calls `std::set_terminate` with a handler that ends the process, and throws before the writer's thread next has a turn. Its unconfirmed fragments are lost, and the summary lists the writer as unclosed.

**Cause.** C++ has one terminate handler, and tells nobody when it changes.

**Why no hook helps.** No code of the library runs between that call and a handler's `_exit`. Only replacing the runtime's own functions would change that, or a sender in another process.
