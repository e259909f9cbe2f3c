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
