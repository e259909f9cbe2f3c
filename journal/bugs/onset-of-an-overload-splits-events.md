# The first seconds of an overload split some events, and can leave puts in doubt

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** the author of [shedding](../decisions/shedding.md), a model, in `OverloadModel`.

**How it shows.** At twice the capacity, about 500 events of the third to sixth second lose their heaviest fragment. Over 15 s, 87 to 99% of the saved fragments are in whole events, or as few as 82% with readouts up to 2 s apart. The aim is 99.9%. In 13 of 45 runs, which were five seeds of nine shapes, up to 0.22% of the puts ended `UNKNOWN`.

After [the brakes were reworked](../decisions/brakes-let-go.md), the same 45 runs saved 85 to 100% in whole events, and 30 of them no more than 97%. In 13, up to 0.30% of the puts ended `UNKNOWN`.

**Cause.** A node takes every event until it is owed 65% of a deadline, by a rate that is still falling. The heaviest readout then has too little time left. It sends a batch while four thirds of its usual round trip remain, and a slower one ends in doubt. In the runs that were traced, such puts took up to 1.8 s to be read by their node, where the usual round trip was under 1 s. Many had no time left by then.

**Tried.** Holding back from a fifth of the deadline on gave 99 to 100%, but [refused puts near the limit](../decisions/shedding.md#what-machines-showed) that were saved otherwise. A margin of five thirds only moved the doubt to other shapes, and refused puts of a burst that had ended. Neither two round trips nor [an estimate from the link's own queue](../decisions/shedding.md#the-margin-of-a-late-send) removed it.

**What is left to try.** Holding back early only while the backlog grows fast. A list that the node answers only once it has decided would make that cheap.

**Tests.** `OverloadScenarioTest.splitsHardlyAnyEvent`, `savesOver97PercentInWholeEvents` and `leavesNoPutInDoubt`, which are expected to fail. A run may pass by chance, so the last two try five seeds of every shape. The shapes' own cases are floors: 80 to 97% in whole events, and doubt in under 1% of the puts.
