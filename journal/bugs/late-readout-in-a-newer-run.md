# A full buffer gives up a run's events while their readout is refused in a newer run

Status: open

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules. It has been shown in the simulator only.

**How it shows.** Two runs are open, and half-built events of the older one fill the buffer. The late readout must first put events of the newer run, which are refused.
After `--full-after` the older run's events are marked `SPACE`, though it would have come back to them. Readouts that [take runs in the order of opening](runs-ordered-by-number.md) are safe.

**Cause.** The reserves go only to new events that come before a half-built one, and a run that was opened later comes after.

**Why it can't be cured in full.** Readouts that have left the older run for good send just the same, for as long as one likes. Their events must be given up, or the buffer stays full for ever.
So a node that ever gives up does so too early for some readout that would have come back.

**What was tried.** Lending to newer runs as well, without counting those events as supply, saved a readout that came back after 48 events, within `--full-after`.
But `theEventsOfARunThatAllHaveLeftAreGivenUp` then fails. The likely reason is that the lent events are half built for a moment, so that others come before them, and those do count.

**What is left to try.** Supply by lent events could count only for their own run and newer ones. A newer run would still use up the room for begun events whenever the farm stops, unless something else bounds it.

**Test.** `SkewedReadoutsScenarioTest.norIfTheyGoBackToARunThatWasOpenedEarlier` is expected to fail. Its readouts have 1,000 events to put first: with 48 it passed on one later commit, for a reason that was not traced.
