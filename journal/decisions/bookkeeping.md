# Claims by run, and the ledger of a span

**Queues.** A group had one list of ready events. A calibration farm would have had to walk past a physics backlog on every claim, so each run
now has its own list, and a plain claim compares the heads of the runs that have events waiting, usually one. A flag that reserves a run for
its farm would have changed the stored settings of a run. A claim names a range of runs instead, which lets the main farm stay out of
calibration runs without a restart for each run.

**A span's ledger.** Counters for blocks of event numbers would be exact for ever, but only for aligned spans, and would cost memory and a
write for each delete. We count from what a group keeps anyway: held events, deleted ones in their retry window, and the bits of older ones.
Of merged spans and retired runs only a total is left. With N events in P places, of which Q lie in the span, between N - (P - Q) and
min(N, Q) are in it. That is exact for consecutive numbers, and the ledger states the difference otherwise. It can't tell deleted from
archived events, so it has one count, `finished`. The price is a walk over the group's recent events for each call: 8 to 13 ms for 200,000 of them, once compiled.

**Taking a claim back** needed no new command. The client reads the claim's token and gives the event back with it, so a resend can't end
the next worker's claim.

**Sampling** went to the observer, the one read-only role. A new role would have been narrower, but no existing set of credentials has it. The
cost is that an observer's password now shows event data.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A mark or a take-back says what it did even if a reply was lost. If over 512 of them have changed events of one group during that call, it is carried out and ends in `UNKNOWN`.

| Command | What it does |
|---|---|---|
| `run ledger RUN [--from EVENT] [--to EVENT]` | Counts a span's events, and gives the number up to which all that had begun before the call are finished. A kept event is finished once it is archived. Like `run show` and `run summary`, it lists a [salvage's gaps](../../docs/recovery.md#salvage). |
| `run oldest RUN [--count 10]` | Lists the oldest filling events with what they lack, and the oldest claimed ones with their holders. A claimed event's age runs from when it joined its queue. |
| `take-back RUN EVENT` | Ends the event's claim. It returns to the front of its queue, and nothing counts against it. If the holder finishes it first, the answer is that it is not claimed. |
| `sample RUN [--count 1]` | Reads the newest complete events that the buffer still holds, without claiming them. They share 16M, and one gets 4M at most; `scan` reads the rest. |

While a group is stopped, `run show` and `run ledger` fail. The message names the groups, and gives the others' counts.
JSON has both under `partial_ledger`, and Java in `EvbufException.partialLedger()`.

A whole run's count is always exact. A span's is exact while the buffer remembers its events one by one, or if no event number was skipped.
The buffer [keeps only totals](../../docs/limits.md#memory) of a long-drained run and of merged spans. `uncertain` then says how many more events may be finished.
