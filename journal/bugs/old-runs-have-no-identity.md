# A replay can't tell two runs of one number apart if 0.16.0 or earlier opened both

Status: limit

Meanwhile: If a number was used twice before 0.17.0, keep each run's files in a folder of their own, and replay each into a run of its own.

**Found by** a developer, a model, as what [the fix for later runs](replay-merges-two-runs-of-one-number.md) left.

**Why no fix exists.** Their files hold nothing but the number, and such a run must keep the identity `none` after the upgrade, or its earlier and later files would pass for two runs'. Such files never mix with those of a run that has an identity. Two values for one fragment still stop a replay.
