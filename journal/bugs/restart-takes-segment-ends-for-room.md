# After a restart, a full buffer of large fragments drops the busy signal

Status: fixed

**Found by** a fixer, a model, who saw a node copy its whole file. Another showed the false signal on real processes.

**How it showed.** Three nodes of 2G were full of fragments of 2.3 MB, and were restarted. `evbuf busy` said "clear" and 53%. The signal stayed down for over 12 s, while each node copied all of its 1.07 GB and gained nothing.

**Cause.** Nothing records where a segment's unused end begins. A start took every segment to have been filled, so the ends counted as deleted bytes, and so as room.

**Fix.** A start notes where a segment's last live piece ends, and takes it to be followed by as many deleted pieces of its largest size as fit (`Segment.estimateUsedBytes`). The same steps now keep the signal up, and write 6 MB.

**Rejected.** Storing each end: that adds to every checkpoint, and helps no existing file. Taking the end to be all that the pieces [may waste](segment-ends-fill-the-buffer.md): of two fragments that halve a segment, a deleted one would never be collected.

**Cost.** The estimate can miss deleted bytes at a segment's end, fewer than its largest live piece. They come back when the segment is emptied. Each saved fragment tests one more flag.

An end that is longer than every piece before it counts partly as deleted, and rightly: copying those pieces leaves a shorter end than the largest of them, so the room does come back. A node that hasn't restarted counts it too (`Space.gainBytes`).

**Tests.** `SegmentEndsScenarioTest.norAreTheyAfterARestart` and `SegmentsTest.recoveryTellsDeletedPiecesFromTheUnusedEnd`.
