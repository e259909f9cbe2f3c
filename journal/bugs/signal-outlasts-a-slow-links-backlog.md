# The busy signal outlasts a slow link's backlog by up to 20 s

Status: open

Harm: stall

Meanwhile: Keep a readout's bursts within what its link carries in a few seconds.

**Found by** the tester of flow control and repair, a model.

**How it shows.** Triggers stay paused on an idle cluster. After a burst of 6 MB the signal stayed for 9.2 and 19.6 s behind a link of 2 Mbit/s, and for 2.3 and 4.8 s at 10 Mbit/s.

**Cause, as read.** `OverloadDetector.latePutsKeepComing` adds the last put's transit, of up to 20 s. Only a timely put on that link clears it, and a paused readout sends none.

**Not tried.** Dropping that term when the put says that its client holds nothing more.

**Test.** None yet.
