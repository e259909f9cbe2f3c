# The log's newest entries can leave memory first

Status: fixed

**Found by** `SpareEntriesScenarioTest`, when a change of timing dealt it anew. It failed for 4 of 16 seeds. It has not been shown on real processes, whose rings are far larger.

**How it showed.** An owner read a spare's entries from its disk, just after it had written them.

**Cause.** When all other segments in memory were open or still being written, the log's segment gave its memory up in the moment that it closed.

**Fix.** The segment that the log closed last keeps its memory.

**What failed.** Counting a segment's age from its closing, and opening the next before closing it. Each left a quarter of the seeds or more failing.

**Cost.** In that state the ring grows by one segment.

**Test.** The same, now with those four seeds. All 16 passed.
