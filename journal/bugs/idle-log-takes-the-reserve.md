# A node that was filled to the edge became overfull at rest

Status: fixed

**Found by** a fixer, a model, in the simulator, as what was left of [an earlier bug](overfull-nodes-stop-a-full-buffer.md).

**How it showed.** Fragments of 51% of a segment filled three nodes. Two ended just overfull, and each left its last copy unmade.

**Cause.** Ordinary puts could take all but two segments, and counted what was free or garbage in the log's open one. But an idle node's log goes on. A trace showed 2.01 segments left, and 1.52 once the log had moved to its next.
The old one's garbage lay beside a fragment that would leave as much unused anywhere, so it could not be collected. The same holds for any garbage under 30% of a segment.

**Fix.** Ordinary puts don't count on what the open segment will lose as it closes (`Space.lostOnClosingBytes`). Of 28 sizes from 3 to 90%, none now leaves a node overfull. Real processes weren't tried.

**Cost.** Fragments that complete nothing have up to 30% of a segment less room, which is 1.3M, or half a segment with the largest. The room for new events is unchanged.

**Test.** `LateCopyRoomScenarioTest.equalFragmentsGetAllTheirCopiesAndTheBufferDrains`, at 51%.
