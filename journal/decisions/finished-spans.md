# Bounding the numbers of finished events

**The problem.** Each finished event was remembered until its run closed, in 10 to 14 bytes if numbers were far apart. After 3.8 million,
an empty buffer of 128M nodes answered `FULL`. Bounded memory must refuse some events that never came; the choice is which.

| Option | What goes wrong |
|---|---|
| One span, from the lowest to the highest old number | One stray number far ahead shuts out the rest of the run |
| Each replica merges when it passes a cap | Replaying an older version's log would refuse puts that were saved |
| Spans with a stored list of the live events in them | The list is unbounded, and every checkpoint saves it again |
| **The owner proposes spans that hold no live event** | A live event pins its page or list, about 1.2 KB if numbers are far apart |

A span joins neighbouring pages or lists that have gained nothing while the last quarter of the remembered events finished. Of those the
owner takes the older half, which spares late events, and of these the narrower half, which spares the way to a stray number. Applying the
entry checks for live events again, so loading needs no exemption for them.

The cap is a fixed 256 KiB for each run in a group. A share of the deleted events' limit was the first plan, but that limit swings
24-fold, and at its larger value would have given finished numbers half of a 35G node's index.

Numbers in no order, such as hashes, never leave a list cold. Any span would then refuse new events, so we merge nothing, and
such a run still ends in `FULL`, which loses no data.

**Seen.** Three nodes of 128M finished 1.85 million events 2^32 apart, with no refusal. After all were killed, a sample of 19,052 still
got `FINISHED`, and new events got `SAVED`.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

| Limit | What follows |
|---|---|
| A closed and empty run keeps only its totals, once its retry window is over | If its numbers had gaps, a put between its first and last events may get `TOO_LATE` instead of `FINISHED` or `RUN_CLOSED`. |
| Once one of its nodes is 75% full, a group remembers a run's finished events one by one in only 256 KiB | That is about 25,000 if their numbers are far apart, and 2 million if dense. The oldest are merged into spans, where a put gets `TOO_LATE`, whether its event finished or never came. No span covers a gap of over 64 times the usual one. So a series with a range of its own, such as a trigger type in the high bits, may rest for any time. One that lags among another's numbers may not. Each such gap keeps about 100 bytes of index, or the numbers around it, until the run is closed. |
| Event numbers that come in no order, such as hashes | They are never merged. Each takes 10 to 14 bytes of index until its run is closed, so a long run ends in `FULL`. |
