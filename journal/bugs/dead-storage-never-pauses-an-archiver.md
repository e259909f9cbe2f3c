# An archiver with dead storage kept events from a healthy one

Status: fixed

**Found by** the tester of the archive's fixes, a model. No release had it.

**How it showed.** With one stream, events were unarchived 40 s after their keep, at up to ten attempts.

**Cause.** Storage counted as down only once two streams had failed.

**Fix.** So it does once one has failed twice, with no other's success between.

**Test.** `RefusalsTest`.
