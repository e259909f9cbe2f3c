# 72. An unreadable event blocks the archiver, and a failing stream repeats the others

Status: fixed

**Found by** the archive tester and a tester of leads, both models.

**How it showed.** Thirty rotten events kept 1,000 healthy ones out of the files for 301 s, and SIGTERM had no effect. Large events of a stopped group did the same for 5 s each. With one stream's folder
unusable, the other stream got the same 200 events again every 30 s.

**Cause.** Fragments that didn't come with a claim were read on the only claiming thread, and a read that fails takes the whole deadline. An event that came back was written to all its streams again. Any failed file paused all claims for 2 s.

**Fix.** `EventReader` reads beside the claims, four events at a time, of which at most two have failed before. A stop gives its events back. `StoredStreams` remembers which streams have an event that is
still in the buffer, so an archiver writes it to each once. Only a failure of the disk itself pauses the claims.

A tester of the fix, a model, found that an event above 20 MiB never reached its healthy stream: the failing one released the claim that its pages are read under. A claim now ends only after its last file.

That left small events 10 to 16 s behind large ones of stopped groups. The log showed four releases every 5 s: twelve hung reads took all four places in turn, and with 32 events waiting no more were claimed.
Now a read whose page is late leaves its place to an event that waits, and drops what it holds. Late is three times the usual page, and at least 150 ms, so a slow link isn't asked for more.
If the page comes after all, the event is read again with more patience. The same script then takes under a second. An event above 20 MiB [could still delay files once](unreadable-giant-delays-files.md).

**Not taken.** A read without fragments first would find stopped groups, but not damaged payloads.

**Cost.** Up to 60 MiB more heap while large events are read. After a hiccup, the events that were being read are read again. An event above 20 MiB is read twice from its second attempt on.

**Tests.** In `ArchiverTest`: `aReadThatHangsHoldsUpNeitherOtherEventsNorTheStop`, `readsThatHangHoldUpNoOtherLargeEvent`, `eventsWhosePagesAreSlowAllGetThrough`,
`aGiantThatHasFailedBeforeHoldsUpNoFileWhileItsLastPageHangs` and `aStreamThatCannotBeWrittenNeitherRepeatsNorStarvesAnother`.
