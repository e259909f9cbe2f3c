# `faulthandler` on SIGTERM, imported by name or on musl

Status: open

**Found by** the fixer of [the other cases](faulthandler-on-sigterm.md), a model.

**How it shows.** A child of `multiprocessing` registers `faulthandler` on SIGTERM after it has made its first writer.

- If it had imported `register` by name before that, the handler dumps all threads without a lock. Python can crash in that, and the writer's fragments are then neither saved nor reported.
- On musl the child survives `terminate`. Nothing is lost. That was tried only with a stand-in for musl.

**Cause.** The library replaces `faulthandler.register` when the first writer is made, which an older name doesn't see. musl stores no concurrency level, so the signal's mark lies in its action, where `faulthandler` wipes it out.

**What is left to try.** Replace the function when the package is imported, which still misses a name from before that. Or have the watching thread register the handler anew, which loses its file.

**Tests.** `test_so_does_one_that_is_registered_by_a_name_older_than_the_writer` and `test_such_a_child_whose_faulthandler_passes_the_signal_on` in `test_ending.py` are expected to fail.
