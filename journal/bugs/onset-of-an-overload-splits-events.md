# The first seconds of an overload split some events, and can leave puts in doubt

Status: open

Harm: stall

Meanwhile: obey the busy signal, or let writers resend, as they do by default.

**Found by** the author of [shedding](../shedding.md), a model, in `OverloadModel`.

**How it shows.** At twice the capacity, about 500 events of the third to sixth second lose their heaviest fragment. Over 15 s, 93 to 97% of the saved fragments are in whole events, where the aim is 99.9%. With readouts up to 2 s apart, and in some seeds without, puts end `UNKNOWN`.

**Cause.** A node takes every event until it is owed 65% of a deadline, by a rate that is still falling. The heaviest readout then has too little time left. It sends a batch while four thirds of its usual round trip remain, and a slower one ends in doubt.

**Tried.** Holding back from a fifth of the deadline on gave 99 to 100%, but [refused puts near the limit](../shedding.md#what-machines-showed) that were saved otherwise. A margin of five thirds only moved the doubt to other shapes, and refused puts of a burst that had ended.

**What is left to try.** Holding back early only while the backlog grows fast. A list that the node answers only once it has decided would make that cheap.

**Tests.** `OverloadScenarioTest.splitsHardlyAnyEvent`, `withReadoutsThatLag` and `withHashedNumbers`, which are expected to fail. Which shapes end in doubt changes whenever the seeds are dealt anew.
