# The example readout can't restart after the retry window

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** Each restart of `triggered_readout` exited with 1 on `FINISHED`, at the same event.

**Cause.** It repeats up to a second of events, and took every refusal as fatal.

**Fix.** It accepts `FINISHED`, which says that the farm is done with the event.

**Test.** `LibrariesTest.theTriggeredReadoutRepeatsEventsThatAreLongFinished`.
