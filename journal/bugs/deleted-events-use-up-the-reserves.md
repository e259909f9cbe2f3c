# Deleted events used up the disk's reserves, and half-built ones were given up

Status: fixed

**Found by** the tester of the promises, a model. 0.8.0 has it too.

**How it showed.** Three nodes of 128M were full, with 400 subdetectors and `--retry-window 5m`. A late readout built about 1,300 events from the reserves, and then got only `FULL`.
After 30 s the half-built events that it was on its way to were marked `SPACE`.

**Cause.** A deleted event's index stays on disk, twice, for its retry window. A trace on real nodes showed the last reserve falling by that much with each event, to nothing.
The [fix for the heap](given-up-in-an-overdrawn-index.md) didn't look at the disk. And a node with no room at all refused puts without noting them, so no readout counted as held up.

**Fix.** A node is `Reserve.OVERDRAWN` also when under a quarter of a segment is left, and deleted events take more than is left or lacking. No new event borrows then,
and a refused readout counts as held up, also if nothing fits (`Fronts.onAllRefused`).

**What was rejected.** To stop lending as soon as the last reserve is reached would stall three readouts for a whole window, as the second always takes the first reserve.
To wait until nothing is left would miss large fragments, which stop fitting before that.

**Cost.** The readout waits until deleted events are forgotten. That is up to the retry window, or 5 minutes by default if they are within their share. `SPACE` waits with it, but for abandoned events.
An owner with no room at all now looks up the refused fragments once more, if it is overdrawn.

**Later.** Drafts of the test lost events by three other rules: they [lacked more than the reserves hold](event-lacks-more-than-the-reserves.md), were taken for abandoned, or saw their [loans end](strays-stop-the-last-resort.md).
Loans and the last resort are gone since [a full buffer gives nothing up](../decisions/full-buffer.md). So none of those rules is left.

**Test.** `SkewedReadoutsScenarioTest.alsoWhileThoseThatWereDeletedTakeAllTheReserves`.
