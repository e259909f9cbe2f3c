# A group that is swapping voters can stop after a reboot, with one node dead

Status: open

**Found by** the simulator, at seed 7007830 on `9c5b761d`. No other failed among some 8,000 seeds from 7000000. It has not been shown on real processes.

**How it showed.** One of seven nodes stayed dead. A group that had just been laid out was swapping that node for another. Two of its four voters held its log, and one of them was waiting for the dead node after a reboot.
`declare-lost` was refused, as "group 11 has no majority up", so another group went on waiting for that node too, and the runs never closed. Nothing was lost.

**Cause.** Not traced. The third live voter reported no replica of the group at all, though the swap's old majority needs it.

**Tests.** `TrialTest.aSwapOfVotersEndsThoughItsLeaverIsDead` runs that seed, and is expected to fail.
