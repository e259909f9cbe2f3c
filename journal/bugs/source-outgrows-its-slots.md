# A source gives out more events than it has slots, and crashes

Status: fixed

**Found by** the clients' tester and the record's, both models.

**How it showed.** With 16 threads on 8 slots in a backlog, C++ used freed memory and Python raised `IndexError`. Two threads on the default slot were enough.

**Cause.** `next` gave out events that were claimed ahead and had no slot. In a loop the number of handler threads prevents that. At the next recall, the surplus was taken from an empty queue.

**Fix.** An event begins only while fewer than the slots lack a verdict, and `done` wakes a waiting `next`. So the surplus is always among the events that wait.

**Rejected.** Ending the surplus loop at an empty queue would have hidden the crash, and left `SLOTS` broken.

**Test.** `SourceScenariosTest.anEventThatWasClaimedAheadWaitsForItsSlot`, and `RandomCallers` there and in `SanitizedLibraryTest`.
