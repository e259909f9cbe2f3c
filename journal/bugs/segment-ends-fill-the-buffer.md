# The unused ends of segments fill a buffer at a seventh of its capacity

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** With no fault, 36 MB of small events waited in nodes of 256M, between fragments of 4 MiB that were all deleted. The buffer was `FULL` until the small events went.

**Cause.** A record that doesn't fit closes its segment. The unused end never counted as garbage, since copying large records would only leave another. But the survivors were small, and would have packed.

**Fix.** Each segment sums what its live pieces may waste when they are copied: for a piece of length L in segments of S, that is L²/(S − L). The end counts as garbage if emptying the segment gains 30% even so (`Space.gainBytes`).

**What was rejected.** Counting every end, or the waste of equal pieces that pack as well as they can: room that copying doesn't yield would hold the busy signal down, while the same fragments went round and round.
Noting each segment's largest piece: that stays after the piece has gone.

**Cost.** A put retains its fragments one by one, where it retained them together. Survivors of such segments are now copied.

Fragments that are too large to pack are [an open bug of their own](large-fragments-halve-the-room.md).

**Tests.** `SegmentEndsScenarioTest`.
