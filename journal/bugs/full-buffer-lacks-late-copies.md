# A buffer that fills up never makes its last late copies

Status: fixed

**Found by** the core tester, a model.

**How it showed.** With no fault, two readouts filled three nodes while the farm was off. 100 s later 14 MB were still on two disks of three, and `cluster wait` failed.

**Cause.** Room for late copies was set aside only against fragments of begun events. Those that [complete an event](47-completing-fragments-refused.md) could take all of it. And the first fetch opened a segment,
which counts as taken whole, so the next found no room though that segment was nearly empty.

**Fix.** Completing fragments leave that room too. A spare learns of its late copies only some entries later, so they may use the room for admitted entries, as their entries would have with payloads.
What fits the copies' open segment needs no room.

**What failed.** Counting the open segment's free part as headroom mended six of the test's seven cases, and so did the room for admitted entries without the last rule.

**Cost.** A full buffer takes fewer completing fragments at a time while late copies are due: 80 and not 110 of 20 KB in the tester's case.

**Test.** `SpaceScenarioTest.aBufferThatFillsUpMakesItsLastCopies`.
