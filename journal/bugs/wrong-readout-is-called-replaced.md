# Of two dead readouts, the status may call the wrong one replaced

Status: fixed

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** Two readouts of one subdetector died, and the first came back under a new name. The second was marked as replaced.

**Cause.** `ReadoutTotals.replaced` guessed that a newcomer follows the last to fall silent.

**Fix.** It no longer guesses. The readouts that a newcomer may follow stay `silent`, which is true of their names, until there are as many newcomers.

**Test.** `DoubtfulBlameTest.aReadoutThatIsStillDeadIsNotCalledReplaced`, which was expected to fail.
