# After a salvage, an archiver deletes events that it never wrote

Status: fixed

**Found by** the reviewer of removals, a model.

**How it showed.** One stream failed, a salvage forgot the run, and its number was opened again. The new run's 100 events were deleted as archived, and no file had them.

**Cause.** The archiver remembered by numbers alone which streams had an event.

**Fix.** It remembers a hash of the event's bytes, and skips a stream only if that matches. The token's generation would have done for this case, but two histories may reach the same generation. A run's block size, which was remembered by number too, is now looked up afresh.

**Cost.** One more hash of each event. A very large one is read again at each retry.

**Test.** `BatchWriterTest.anEventIsWrittenAgainUnlessItsStreamHasTheseVeryBytes`.
