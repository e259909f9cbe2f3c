# Overdue late copies lose their room, and a full buffer stops

Status: fixed

**Found by** seed 11000508, at `bf940835`.

**How it showed.** A buffer of half-built events stopped for good, though its lowest event was covered and needed 8 kB. One node, which had never been away, had lost all its last reserve. No data was lost.

**Cause.** Late copies count as repair after 60 s, and only late copies were taken off the room for ordinary puts. So 700 kB seemed to come free at once, and fragments that completed nothing took it.
The repair then used the room that was meant for the other groups' late copies, and those used the reserve.

The seed passed once a group could go on without an overfull node. But that change also dealt the seed anew, and doesn't help if a majority needs the node.

**Fix.** The room for ordinary puts leaves out all that the node lacks. Grants and last fragments may still use a repair's room, since their events finish.

**Test.** `OverdueCopiesScenarioTest`, which stopped before.
