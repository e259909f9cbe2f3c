# A node that left a full buffer and returns to an empty one has a few puts refused before the busy signal rises

Status: open

Harm: stall

Meanwhile: Let writers resend, as they do by default. The fragments are saved once the node has caught up.

**Found by** the core tester, a model.

**How it shows.** A node froze while the buffer was full. The farm emptied the buffer, and a trigger that obeys the signal ran. As the node woke, 2 to 21 puts got `FULL`. A node that was killed and restarted showed it once in five tries.

**Cause.** An owner believes a follower's shortage as soon as it hears it (`OwnerState.healthOf`). The follower really is full until it has applied the deletes that it missed. The signal gets the same news at the same time, so it has no lead.

**What was weighed, and not built.**

- The owner could ignore a follower that is behind. But one that has missed no delete would then be sent more than it has room for, and the owner can't tell: the room may be held by the node's other groups.
- Puts could wait while a member that has just returned is short of room. That needs a bound, which a long catch-up would still pass, and it delays the refusals of a buffer that is really full.

**Test.** `StaleShortageScenarioTest.alsoIfItLeftAFullOne` is expected to fail.
