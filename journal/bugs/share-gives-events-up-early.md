# `--full-after` gives events up in a share that has room

Status: fixed

**Found by** a model that checked a change to the simulator's checker, before any release had shares.

**How it shows.** A burst takes about 70% of a run's share, and the run has a short `--full-after`. Its half-built events go on as `SPACE`, and their late fragments are refused.

**Cause.** The time was counted from the rise of the share's busy signal, which a burst raises early. For a node it counts from 85%.

**The checker hid it.** Seeds failed with "nothing explains SPACE", because the checker knew only of full nodes. It was then told to excuse any run with a share. Now it must have seen that run's share 85% full.

**Fix.** A share counts from 85% too. `ShareScenarioTest.aShareWithRoomGivesNothingUp` failed without that.
