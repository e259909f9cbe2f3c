# Events that one readout skipped throttle a full buffer's drain

Status: fixed

**Found by** the core's tester, a model.

**How it showed.** The last of three writers was down for the first 3,200 events. The buffer stayed full of 30,000 half-built events, and finished 1 to 5 a second, against 130 with none skipped.
Nothing is lost. 0.8.0 flows after 30 s, but gives up events that could be completed.

**Cause,** from the rules and the simulator. The middle readout's fragments of the skipped events complete nothing, so only a few get in. The others fill its writer, which can then offer only a few
that do complete an event. Those reach the filters, and so hold off the last resort. If it can offer none, the abandoned events are given up and the buffer drains.

**Why it stayed open.** The middle readout is rid of those fragments only once they are stored or their events are given up. There is no room to store them, and `SPACE` is promised only after the filters
have had nothing for all of `--full-after`. So the only room is what the trickle frees.

**What was tried.** The skipped events also hold all of a group's places for loans, so the last readout gets next to no fragment in. A draft counted their places apart, going by [that readout's refusals](readout-that-skipped-goes-unseen.md).
On real nodes the filters then had 2,500 events after 37 s and after 60 s, where they had 68 to 292 after 100 s without it. The test still failed, as its middle readout holds too few that it can complete.
The draft wasn't kept: it doubles what a group lends, which large fragments can't afford, and it goes through every subdetector for each event.

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Skipped events still hold their readouts up, by design. A leave-out of their span ends that, and so do empty fragments.

**Test.** `StoppedBufferScenarioTest.theCommandOrEmptyFragmentsKeepSkippedEventsFromThrottlingAnother`.
