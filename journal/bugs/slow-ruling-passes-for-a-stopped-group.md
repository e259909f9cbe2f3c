# In an overload, writers gave fragments up though every group had an owner

Status: fixed

Harm: loss

**Found by** the tester of the clients, a model, before 0.18.0's release.

**How it showed.** Four Python writers put large blocks of sparse events to seven nodes on two cores. They gave up 1,038 and 6,514 of 424,000 fragments as `STOPPED`, and said so. No group had lacked an owner for over 1.1 s.

**Cause.** A put whose range had no ruling counted all its time in the queue as an outage, and 3 s of outage is `STOPPED`.

**Fix.** Any two of a slot's three groups give a range. So the wait for a ruling counts only for as long as its home or its stand-in has lacked an owner, unless a salvage has silenced one of the run's judges.

**Test.** `StandInsTest.butNotWhileBothHaveOwnersThatAreOnlySlowToRule`.
