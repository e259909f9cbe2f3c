# One readout's resends get past a share

Status: fixed

**Found by** the simulator's seed 242, before any release had shares.

**How it showed.** Three runs had 11% each, and only one subdetector sent. They were first refused with a node at about 45%.
But new events still got in, each at its third send, and 22 s later that node was 95% full.

**Cause.** A group lets its lowest offered event begin, and no other until that one is built. Once that fragment was saved the run had no offers,
and the owner then forgot which event it was, unless a node was nearly full. A used-up share didn't count as that.

**Fix.** It counts now (`RoomGrants.tick`). Each group may still begin that one event beyond the share, and a new owner one more.

**Tests.** `ShareScenarioTest.resendsDoNotGetPastAShareOfHalfBuiltEvents`.
