# A late copy took the room in which an overfull node collects its log

Status: fixed

**Found by** `RoomGrantScenarioTest.alsoAfterSeveralSegmentsOfThem`, once level 15 had changed its timing. One of its first twelve seeds met it.

**How it showed.** A full buffer had an overfull node, and then lost another. An event that had been granted room was never built. Nothing was lost.

**Cause.** An overfull node [fetches no late copies](reserve-wears-away-without-a-restart.md), except that any node could fill its open segment of copies. One copy of 25 KB fitted there. Later the log's segment ended with the granted event's first fragments in it, and was never freed. That those then had no room to move to is inferred from the fix.

**Fix.** An overfull node uses that segment only to end a repair. All twelve seeds then pass.

**Test.** That one, which failed at `44917539`.
