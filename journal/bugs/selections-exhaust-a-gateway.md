# Scans with a wide `WITH` exhaust a gateway's heap

Status: fixed

**Found by** the connectors' tester, a model.

**How it shows.** 3,000 connections each sent eight scans with `WITH 0-3999`, and the gateway exited.

**Cause.** Those six bytes become a list of 16 KB, which nothing counted.

**Fix.** The list counts as part of its command.

**Test.** `ShortMemoryTest.aWideSelectionNeedsRoom`.
