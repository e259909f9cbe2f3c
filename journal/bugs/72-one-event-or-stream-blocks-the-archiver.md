# 72. An unreadable event blocks the archiver, and a failing stream repeats the others

Status: open

**Found by** the archive tester and a tester of leads, both models.

**How it showed.** Thirty rotten events kept 1,000 healthy ones out of the files for 301 s, and SIGTERM had no effect. Large events of a stopped group did the same for 5 s each. With one stream's folder
unusable, the other stream got the same 200 events again every 30 s.

**Cause.** Fragments that didn't come with a claim were read on the only claiming thread, and a read that fails takes the whole deadline. An event that came back was written to all its streams again. Any failed file paused all claims for 2 s.

**Fix.** `EventReader` reads on threads of its own, four events at a time, of which at most two have failed before. A stop gives its events back. `StoredStreams` remembers which streams have an event that is
still in the buffer, so an archiver writes it to each once. Only a failure of the disk itself pauses the claims.

A tester of the fix, a model, found that an event above 20 MiB never reached its healthy stream: the failing one released the claim that its pages are read under. A claim now ends only after its last file.

**What is left.** Events that need a read of their own still share those four, so large healthy events wait behind the first attempt of unreadable ones. With 32 waiting, claims wait too.
The tester's case of large events in a stopped group still delayed small ones by 16 s, on a busy machine. That is not traced.

**Cost.** Up to 60 MiB more heap while large events are read.

**Tests.** `ArchiverTest.aReadThatHangsHoldsUpNeitherOtherEventsNorTheStop` and `aStreamThatCannotBeWrittenNeitherRepeatsNorStarvesAnother`. `readsThatHangHoldUpNoOtherLargeEvent` is expected to fail.
