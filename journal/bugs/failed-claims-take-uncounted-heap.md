# A broken farm can exhaust the heap of a node whose index is full of tiny events

Status: fixed

**Found by** the record tester, a model, on 0.13.0.

**How it showed.** A node with a heap of 900M held 1.4 million far-apart events of 100 bytes. After three failed claims each, 886M stayed live, and it paused for 1 to 2 s at a time.

**A wrong guess** was that the failures' boxed workers were all of it. Without the boxes, the same case still had 862 to 888M in use.

**Cause.** A histogram of the heap showed that such an event takes 248 bytes, its failures up to 128, and its own page in `EventTable` 128. It was charged 340. Pages were free, as 64 neighbours share one.

**Fix.** The index is charged for its pages. An event that eight workers have failed on then takes at most 11% more than its charge, and a fifth of the heap lies beyond the index's limit. The same case now has 707 to 731M in use.

**Cost.** That node holds 931,000 such events, not 1.4 million. Events with consecutive numbers pay 2 bytes each.

**Tests.** `IndexHeapTest` measures the heap, and `RoomOfRecordsTest.eventsWithFarApartNumbersAreChargedForTheirPages` the charge.
