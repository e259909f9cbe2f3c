# A run's first round was ruled at its start, and so stranded long after a failure

Status: fixed

**Found by** a model, with `two-dead`.

**How it showed.** Two of twelve nodes were killed 5 s into a run. 32,768 puts were left unsaved, of which some fell due 9 s after the kill.

**Cause.** A round of that run takes 16 s. A node that knew no pace yet, or had forgotten it after 5 s without a range, took every range for near. It then had the next round of all its groups ruled.

**Fix.** In doubt, no range is near: its put waits for the ruling. Puts that wait at other groups show a judge the pace sooner. A pace that rises over fourfold at once counts as a jump in the numbers.

**Cost.** The first ranges of a run wait for one more commit, as do some of a very slow trigger.

**Test.** `StandInScenarioTest.aSlowTriggersFirstRoundIsNotRuledAtItsStart`.
