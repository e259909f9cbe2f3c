# A full buffer gives up a run's events while their readout is refused in another run

Status: fixed

**Found by** the fixer of [bug 47](47-completing-fragments-refused.md), a model, from the rules. 0.8.0 has it too.

**How it showed.** Two runs are open, and half-built events of one fill the buffer. The late readout must first put events of the other, which are refused.
After `--full-after` the first run's events are marked `SPACE`, though it would have come to them. On three real nodes of 128M, 96 of 288 events were given up so.

**Cause.** The reserves go only to new events that come before half-built ones of their own run. So it is also if that run has under a 64th of a node's half-built events.

**Why it can't be cured in full.** Readouts that have left the clogged run for good send just the same, for as long as one likes. Their events must be given up, or the buffer stays full for ever.
So a node that ever gives up does so too early for some readout that would have come back.

**What was tried.**

- Lending to runs with lower numbers, and then to those that were opened earlier, saved a readout that had to end one run before the next. But a healthy run could then
  [live on the reserves](healthy-run-stops-the-last-resort.md) or [use them up](whole-events-use-up-the-last-room.md), and a patient one [made others wait](patient-run-holds-others.md). Both were taken back.
- Lending to newer runs as well, without counting those events as supply, saved a readout that came back after 48 events, within `--full-after`. But the events of a run that all had left were no longer given up.
- Lending to any run whose filters keep up, with what that builds no supply for the clogged run, saved a readout that had 48 events to put first, but not one with 200.
  It marked events `SPACE` 0.75 s after their filter had got a whole one. And in three scenarios no event of a run that all had left was given up within 45 s. It was taken back.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Covered events of any run get room.

**Test.** `SkewedReadoutsScenarioTest.alsoIfTheyMustFirstPutThoseOfAnotherRun`.
