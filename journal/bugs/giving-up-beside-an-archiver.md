# The manual's way to give up a kept event fails while an archiver runs

Status: fixed

**Found by** a tester of the fixes, a model.

**How it showed.** `claim --kept --run 1 --event 0` said "no kept event to claim" for an event with an unreadable fragment. It worked at the third try, and in another run at the sixth.

**Cause.** The archiver holds the event for about 5 s at each try, and a claim by name takes only an event that is waiting. That is as documented for `claim`, but the advice left it out.

**Fix.** The manual says so, and to repeat the command. No code changed.

**Cost.** None.

**Tests.** None, as only the manual changed.
