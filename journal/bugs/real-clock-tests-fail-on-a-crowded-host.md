# Three tests on real processes have failed on a crowded host

Status: open

Harm: test

**Found by** two runs of `.ci/run`, at a load of about 60 on 32 cores. Each failed in one run and passed in the other. None was traced, so the host is only the likely cause.

| Test | Commit | How it showed |
|---|---|---|
| `FeatureAuditTest` | `63b13cfc` | Puts went unserved for 6.0 s after a kill, where 5 are allowed. A vote took 0.35 s |
| `MonthsOfRunningIT` | `63b13cfc` | Four of 49,616 puts were shed |
| `FarmIT.stepsRiseOnOneClusterUntilOneFails` | `089c3331` | Ten events were unclaimed at the end of its first step, perhaps as claims now yield sooner. At five events a second, puts took up to 1.3 s |
