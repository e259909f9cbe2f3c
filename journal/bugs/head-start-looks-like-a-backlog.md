# A head start looks like a backlog

Status: fixed

**Found by** a model that read the code, before any release had head starts.

**How it shows.** With a head start of 600 s, a node reported an event of 3 s as 603 s old. Admission took the same figure for a backlog.

**Cause.** Both used the time by which claims are ordered.

**Fix.** They use the time at which the event joined its stage. `HeadStartScenarioTest.aHeadStartIsNoBacklog` failed without that.
