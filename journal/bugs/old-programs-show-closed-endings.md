# After `finalize`, 0.17.0's programs showed closed blocks and runs as ending

Status: fixed

Harm: wrong answer

**Found by** the tester of the operator's tools, a model, before 0.18.0's release.

**How it showed.** An old gateway's `EV.RUN` listed final blocks under `endings` for good, so run control that waits for an empty list never went on.

**Cause.** Level 15 gave an old field a wider meaning without changing its layout, so no lock file noticed.

**Fix.** A link of level 14 gets only the endings that are under way, in maps, edits and runs' records.

**Test.** `OlderClientsTest`.
