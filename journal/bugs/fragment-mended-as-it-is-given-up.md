# A fragment that is mended just as its event is given up is deleted

Status: open

Harm: loss

Meanwhile: Use `--give-up-damaged` only once every node that may have a copy is up, and no readout resends.

**Found by** the fixer of [the wider case](give-up-deletes-mended-fragments.md), a model, by reasoning.

**When.** `archive --give-up-damaged` reads the damaged fragments a last time, and then deletes the event. A fragment that a repeat or a returning node mends between the two, usually within 5 s, is in no file. And if an event was partly mended before, `_damaged` gets a second and fuller row, which the manual's reader may skip as a repeat.

**Not tried.** A delete that the owner refuses once any fragment is intact again.

**Test.** None yet. `DamagedEventTest` has no way to act between the last read and the delete.
