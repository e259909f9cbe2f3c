# A replay counts events that have no fragment

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** With `--stream tla=none`, a replay reported 200 events, and the run had 100.

**Cause.** An event begins with its first put, and these have none.

**Fix.** They are counted apart, as `empty`.

**Test.** `ReplayTest.eventsWithoutAFragmentAreCountedApart`.
