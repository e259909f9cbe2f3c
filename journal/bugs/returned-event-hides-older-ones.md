# A returned event hides its run's older ones

Status: fixed

**Found by** two testers, both models.

**How it showed.** After a run's newest event was given back, 200 younger events of another run passed its backlog.

**Cause.** An event came back to the front of its list, and claims compare only the fronts.

**Fix.** It comes back in front of the first younger event. So do those that an owner had chosen before it lost its term.

**Cost.** Giving back a young event walks its run's backlog in that group.

**Test.** `QueueOrderTest`.
