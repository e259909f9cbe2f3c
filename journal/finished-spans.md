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
