# The busy signal stayed up beside a fill level of 84%

Status: fixed

**Found by** the simulator's seed 8003406 on 0.7.0, as "nothing explains `SPACE`".

**How it showed.** Half-built events held the signal up, and were given up after `--full-after`, on nodes that showed 83.8% and 84.6%. The manual says that the signal falls under 85%.

**Cause.** The warning falls by a level that sets aside a whole segment for copies, so that it doesn't swing as they move. The level shown doesn't, and is lower by up to a segment.

**Fix.** While the warning is up, the level shown is at least the one that holds it up, as far as 85%. The marking was right, and the checker is unchanged.

**Not taken.** Letting the warning fall by the lower level. It would then end and rise again with every segment that is copied forward.

**Cost.** None.

**Test.** `BusyScenarioTest.itIsNeverHeldUpByABufferThatShowsUnder85Percent`.
