# A starved machine's readouts don't recover in a large cluster

Status: open

Harm: stall

Meanwhile: Give readouts cores of their own.

**Found by** [the full load on 400 nodes](../full-size.md#on-400-nodes).

**How it shows.** The host of one machine of the load took three of its eight cores. Its puts then ended `NO_MAJORITY` or `UNKNOWN` for the run's last 100 s, between bursts too.
Its process took over three cores where the others took 0.8, and it resent 5,000 segments a second. Nothing that was saved was lost.

The tester of long runs, a model, then showed it on one machine. A process with 4,000 TLS links was stopped for 2.2 s of every 2.5 s, for 12 s. For the next 40 s it left over three quarters of its puts unsaved.

**Cause,** from the code. `NodeConnection.sweep` takes the client's own pause for its nodes' silence, and hangs up. `DialPacer` paces only first dials, so the new handshakes outlast their 5 s and begin again.

**Test.** `DialPacerTest.aClientThatHasLostAllItsLinksBeginsOnlyAFewHandshakes` shows the second half.
