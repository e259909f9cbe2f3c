# A long deadline did not ride out an outage

Status: fixed

**Found by** the tester of flow control, a model, on real processes.

**How it showed.** With deadlines of 60 s, two of three nodes froze for 20 s, and the trigger went on at a third of the capacity. Of 46,880 puts 17,134 were shed, none older than 20 s.

**Cause.** A node takes 65% of 5 s of work at most, as it remembers its choices no longer. It shed all beyond that, whatever time was left.

**Fix.** An event with over 5 s left only waits. All 46,888 puts were then saved.

**Cost.** In a lasting overload such puts wait for nearly their whole deadline. If a client's queue fills before that, it refuses single fragments, which splits events.

**Test.** `AdmissionTest.eventsWithALongDeadlineWaitUntilThatIsNear`.
