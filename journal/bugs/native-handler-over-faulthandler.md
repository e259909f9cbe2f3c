# A child's first writer cuts SIGTERM's chain under a native handler

Status: fixed

**Found by** a tester of the fixes, a model. It came with [the fix for `faulthandler`](faulthandler-on-sigterm.md), and was in no release.

**How it showed.** A child had its own handler, `faulthandler` chained to that, and a driver's native handler that passes the signal on. After its first writer its own handler never ran, and it survived `terminate`.

**Cause.** The library registers `faulthandler` anew, and read `chain` from the flags of the topmost action. That was the driver's.

**Fix.** The flags count only if the action is `faulthandler`'s own. Otherwise it chains.

**Not taken.** A covered `faulthandler` could be left alone, but it may then crash the child, or chain to the real default, with fragments unsaved.

**Cost.** Python doesn't tell whether a covered one was chained. If it wasn't, it now is, so a child that would have survived the signal saves its fragments and ends.

**Test.** `test_a_child_whose_native_handler_passes_the_signal_to_faulthandler` in `test_ending.py`.
