# A replay can't vouch for finished events beside incomplete ones

Status: open

**Found by** the operator's tester, a model.

**How it showed.** A stream with 10 incomplete events was replayed and filtered. A second stream, which shared 20 whole events with it, was then replayed into the same run.
That exited 1, and said that up to 10 events were finished without all their fragments. None had lacked anything that the archive has.

**Cause.** Once an event is finished and its retry window has passed, its run keeps only a count of incomplete events. Had 10 of the shared events been cut short, and the other 10 been whole,
every call would have got the same answer. That case is [a loss](replay-repeat-hides-a-loss.md), so the replay can't succeed in either.

**Fixed:** the false statement. The error now says that the run can't tell.

**Why it stays.** An exact answer needs a record of what each finished event lacked, which grows without bound. A second count, of the events that an order marked, would clear most such doubts.
It would hide a half-put event that an operator has marked, so it was not built.

**Test.** `ReplayTest.aRepeatSucceedsIfAFinishedEventHadAllThatWasArchived`, which is expected to fail.
