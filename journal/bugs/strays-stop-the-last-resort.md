# Events with wild numbers kept a clogged run from being given up

Status: fixed

**Found by** a tester of the fixes, a model, as a lead. The fix of [bug 47](47-completing-fragments-refused.md) caused it, and no release had it.

**How it showed.** Half-built events filled three real nodes of 128M, and some had numbers far beyond the rest. The readouts went on below the wild numbers. Their events got in a few at a time,
and with `--full-after 10s` nothing was given up in 150 s. So it was with strays in the clogged run, with strays in a healthy run beside it, and with only wild events.

**Cause.** The readouts seem to be on their way to the wild events. So they were lent room without end, and what they built counted as supply.

**Fix.** The lending ends, so that filters do run out of events before any is given up.

- A group lends nothing beyond abandoned events that take most of the room of the run's half-built ones (`Fronts`). They then hold the readouts up, and only they are given up, after `--full-after`.
- Otherwise nothing tells wild numbers from a jump in the numbering. So a node stops lending once readouts have built more events than it holds half built, and have taken ten times `--full-after`,
  without completing one of those (`LoanLimit`).

On the real nodes, the first events were then given up after 14 s, 181 s and 168 s.

**What failed.** The time alone, as the limit, gave up events that twelve slow readouts would have reached after 330 s.

**Not taken.** Lending only up to the middle of the half-built events. The oldest would then be given up, and those may be the ones that the readouts are about to complete.

**Cost.** A late readout that is further behind than both limits loses events, as in 0.8.0. Beside wild events, the buffer stays full until both are reached, which takes longer on larger nodes.
The owner of a full group goes through its half-built events every 2 s. Each completed event is counted, and a put to a full group costs one more look-up.

**Tests.** `LoanLimitTest`, and in `SkewedReadoutsScenarioTest`: `andBesideManyWithWildNumbers`, `readoutsThatNeverGetToWildNumbersDontLiveOnTheReservesForGood` and `lateReadoutsKeepTheEventsAheadOfThemThoughMostOthersAreAbandoned`.
