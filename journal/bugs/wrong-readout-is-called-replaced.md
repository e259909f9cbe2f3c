# Of two dead readouts, the status may call the wrong one replaced

Status: open

Harm: misleading

Meanwhile: restart a readout under its former name.

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** Two readouts of one subdetector died, and the first came back under a new name. The second was marked as replaced.

**Cause.** `ReadoutTotals.replaced` guesses that a newcomer follows the last to fall silent.

**Tests.** `OpenStatusBugsTest`.
