# One archiver that can't write stalls all nodes

Status: fixed

**Found by** the tester who records clients' calls, a model. It was new in 0.14.0.

**How it showed.** An archiver of a rare stream had an unwritable folder, and kept releasing its 20,000 events, while another stream had an older backlog of 600,000. All nodes froze for 10 to 15 s at a time, and another run's puts failed.

**Cause.** Since 0.14.0 a returned event keeps its place in its queue. `EventList.addInOrder` walked there from the front, on every replica. Its one hint was the event that had come back last, and a back-off took that one out again.

**Fix.** `Milestones` replaces the hint. Each walk leaves a mark at every 64th event, so the next one takes a tree's lookup and about that many steps, wherever the place is.

**A wrong guess** was that the queue is sorted. Events that have backed off join its end, so a mark is keyed by the highest order in front of it.

**Tests.** `EventListTest.eventsThatFailBehindALongBacklogDoNotWalkPastIt`, and `anEventComesBackInFrontOfTheFirstThatIsYounger` against a plain list.
