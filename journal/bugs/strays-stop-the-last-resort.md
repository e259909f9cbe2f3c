# Events with wild numbers can keep a clogged run from being given up

Status: open

**Found by** a tester of the fixes, a model, as a lead. It has been shown in the simulator only. The fix of [bug 47](47-completing-fragments-refused.md) brought it.

**How it shows.** Half-built events fill the buffer, and some of them have numbers far beyond the rest. The readouts have skipped the others, and go on in the same run, below the wild numbers.
Their events get in a few at a time, nothing is given up, and the buffer stays full. Going by the rules, strays in a healthy run do the same to a clogged one, if they are a 64th of the half-built events. Closing the run should end it.

**Cause.** The readouts seem to be on their way to the wild events. So they are lent room, and what they build counts as supply.
[A few strays are overlooked](healthy-run-stops-the-last-resort.md), but not more than 16 in a group, nor more than an eighth of its half-built events.

**What is left to try.** Go by the middle of the node's half-built events. Or give up abandoned events while readouts live on the reserves, and not only while they are held up.

**Test.** `SkewedReadoutsScenarioTest.andBesideManyWithWildNumbers` is expected to fail.
