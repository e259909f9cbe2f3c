# Python printed a loss at the exit that the program had handled

Status: fixed

**Found by** a tester of the fixes, a model. It came with [an earlier fix](sigterm-beside-a-childs-handler.md), and was in no release.

**How it showed.** A program caught `LostError` from `flush`, and ended without `close`. The loss came again, as a traceback.

**Cause.** Each thread hears of each loss once, and the close had moved to a thread of its own.

**Fix.** That thread skips what has been raised in any other. It costs nothing.

**Tests.** `test_a_loss_that_was_raised_is_not_printed_again` in `test_ending.py`.
