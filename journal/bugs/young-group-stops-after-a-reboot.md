# A group that has just been laid out can stop after a reboot, with a minority dead

Status: fixed

**Found by** the simulator, on `9c5b761d`, at seeds 7007830, 7011078 and 7011393. No other failed among the 11,000 and more from 7000000.

**How it showed.** Machines lost power, and a minority stayed dead. One group, whose log had under ten entries, didn't serve again. `declare-lost` was refused, as that group "has no majority up",
so other groups went on waiting for the dead node too, and the runs never closed. No check found anything lost.

**Cause,** the same in all three seeds. A voter was down while the group was laid out, and came back to a map with later members, so it never founded its replica. Such a *blank* replica may vote, and it
answered its peers. But a node reported only the replicas that it held. So the controller counted one vote too few, and refused the order that would have ended the wait.

**A second case.** If the blank voter alone had been rebooted, it alone waited. The status then named nobody, and offered salvage for a group that had its majority.

**Fix.** A node also reports each blank replica that has a vote, with its trust and the nodes that it awaits. `GroupLogs` counts it as a vote and never as a log, so it is no heir in a salvage.

**Wrong guesses.** That a swap of voters causes it: only the first seed's group was in one. That the voter must found its replica late: it can't know the first members, and needn't.

**Cost.** None.

**Tests.** `YoungGroupScenarioTest.aVoterThatMissedTheFoundingStillMakesAMajority` has both cases. It replaces a test that ran the first seed, which any change of the messages deals anew.
