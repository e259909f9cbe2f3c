# A group that was founded anew was served by its first founders too

Status: fixed

**Found by** the tester of the membership fixes, a model. It came with [the founding anew](group-laid-out-on-emptied-disks.md), and was in no release.

**How it showed.** Three nodes started once on empty folders, as if their disks weren't mounted. Groups that no run had used were founded anew, and a run took them.
Back on their own folders, the nodes served that run from the first generation: saved fragments read as missing, and second values got `SAVED`.

**Cause.** A replica learned of a later generation only from one of its replicas. With none of those up, the old voters elected an owner, which took the run from the map.

**Fix.** An owner discards its replica if its map has the group in a later generation. Every map with such a run has that. The group then lacks a majority until the disks that saved the run return, or it is salvaged.
The same goes for the old majority of a salvaged group of events.

**Why only an owner.** A lone survivor of a salvage answers nobody, and may yet be the last copy.

**Cost.** A look into the map for each owned group in each turn.

**Test.** `YoungGroupScenarioTest.aGroupThatWasFoundedAnewIsNotServedByItsFirstFoundersOnceTheyReturn`. Its first version passed without the fix, as a replica of the new generation was still up.
