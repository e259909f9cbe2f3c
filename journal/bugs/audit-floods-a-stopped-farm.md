# The audit's `LATE_WITNESS` can fail under `--overload` though the nodes are right

Status: open

Harm: test

Meanwhile: audit `LATE_WITNESS`, `ROLL_BACK_BEHIND_CUT` and `DAMAGED_TAIL` without `--overload`.

**Found by** [the last check of 0.18.0](../measurements/last-check-0.18.md), a model.

**How it shows.** This "waited in vain for a put in every group", once in one try, with the three running nodes full:

    testing/audit/run --farm-features --overload --seeds 1805 \
        --faults FAILOVERS,KILL_ALL,KILL_IN_CLOSE,ALWAYS_RELEASE,LATE_WITNESS

**Cause.** `DiskFaults.killMinorityBeside` stops the farm, and the flood goes on. The fault then needs a new put in every group, which a full buffer rightly refuses. The other two faults begin in the same way, and were not tried.

**Cure,** not tried. Stop the flood meanwhile, as `countCopies` does.

**Tests.** None.
