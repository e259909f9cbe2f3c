# An overload that fills the buffer finishes fewer events than 0.16.0 did

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** the author of [shedding](../decisions/shedding.md), a model, in `OverloadModel`.

**How it shows.** Three modelled nodes with a capacity of 2,600 events/s finished 1,770 at twice that load, and 1,920 at 1.3 times, where 0.16.0 finished 2,100 to 2,400. They saved 2,190 and 2,460 whole. That is one seed, with the rules of `0bcd3a69`.

**Cause,** in part. Workers yield while there is room, so the events in the buffer are saved and not finished. From half full on, the nodes also lack free segments for a second at a time, and their rate swings tenfold.

**Tests.** `OverloadModelTest.everySeedFinishesWholeEventsAtNearlyTheCapacity`, which is expected to fail. Its limits are unchanged.
