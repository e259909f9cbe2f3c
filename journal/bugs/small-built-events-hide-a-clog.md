# Small built events hide a clog from the last resort

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** 170 half-built events of 1 MB held the busy signal up. Beside 12,000 kept events of 100 bytes none was ever marked `SPACE`, so a trigger that obeyed the signal stayed paused for good.

**Cause.** Whether the signal would fall without the half-built events was judged by their share of the *number* of events. So the reverse was wrong too: many tiny half-built events were given up, though large kept ones took the room.

**Fix.** Each run counts the payload bytes of its filling events. The node takes those and their index from the fill of its disk, and their index from that of its memory. The signal must fall by both.

**What failed.** The first scenario stopped filling too soon. At rest the node collected its thin garbage, and the signal rightly fell.

**Cost.** An addition for each fragment, and a sum over its fragments as an event is built.

**Tests.** `LastResortScenarioTest.althoughManyTinyKeptEventsLieBesideTheFewThatHoldTheSignalUp` and `HeldBackScenarioTest.whileFewKeptEventsTakeTheSpaceBesideManyTinyHalfBuiltOnes`.
