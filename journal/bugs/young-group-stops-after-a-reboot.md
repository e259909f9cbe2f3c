# A group that has just been laid out can stop after a reboot, with a minority dead

Status: open

**Found by** the simulator, on `9c5b761d`, at seeds 7007830, 7011078 and 7011393. No other failed among the 11,000 and more from 7000000. It has not been shown on real processes.

**How it showed.** Machines lost power, and a minority stayed dead. One group, whose log had under ten entries, didn't serve again. `declare-lost` was refused, as that group "has no majority up",
so other groups went on waiting for the dead node too, and the runs never closed. No check found anything lost.

**Cause.** Not traced. In the first seed a live voter of that group reported no replica of it at all. The likeliest cause is that it lost power before its founding of the replica was durable, and that the map
had later members by then, so that it didn't found it again. The old timer may have hidden this.

**Wrong guess.** That a swap of voters causes it. Only the first seed's group was in one.

**Tests.** `TrialTest.aYoungGroupServesAfterARebootWithAMinorityDead` runs the first seed, and is expected to fail.
