# 47. A full buffer refuses the fragments that would complete its events

Status: open

**Found by** the connectors' tester, a model.

**How it showed.** One of two readouts ran ahead and filled the buffer. The other got `FULL`, and after 30 s thousands of events were given up.

**Cause.** One segment was kept for all fragments of begun events, and much else could take it: a burst of new events between two surveys, late
copies, repairs, and garbage that was too thin to count. Then nothing was complete, so nothing was freed.

**Fix.**

- A further reserve takes only fragments that complete an event, or belong to a group's oldest half-built ones. Repairs leave it alone, and late
  copies have their room set aside before it.
- What a node takes narrows in the turn in which its room goes, not at the next survey.
- Once fragments of begun events are refused, segments with 5% of garbage are emptied.

**What failed.** With only the completing fragments, nothing gets in while two readouts are missing. With the four oldest events of each group,
the reserve was spread over twelve events and completed none, so their number now follows the room. At first late copies took the new reserve as
they had the old, which the scenario with three readouts showed.

**Cost.** One more segment on nodes of under 340M; see [44](44-checkpoints-eat-the-reserve.md). An event that lacks more than the reserve can hold
is still given up.

**Still open.** The tester's script fails in three runs of three, one of them on 0.7.0: about 3,000 events are given up, with no fault. A fragment that completes an event does get in now, but the late readout doesn't send it.
In one run 31,198 events had finished and the oldest half-built one was 33,024. That gap is about what the late readout's writer holds. So the likely cause is that the early readout's
refused events were overtaken by later ones, and the late readout's buffer is full of those earlier events, which are refused as new. Letting in events that lie before a group's oldest half-built one has not been tried.

**Tests.** `LastResortScenarioTest.norBecauseAnEventBeforeTheHalfBuiltOnesIsRefused` shows that refusal, and is expected to fail. `SpaceScenarioTest.lateReadoutsCompleteEveryEventOfAFullBuffer`. Before the fix it failed with three and four readouts.
