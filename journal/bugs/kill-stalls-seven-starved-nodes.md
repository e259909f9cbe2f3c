# A kill stalled the puts of seven starved nodes for 14 s

Status: open

**Found by** an independent tester, a model, at `777df04b`:

    testing/audit/run --farm-features --seeds 83 --nodes 7 --stand-ins --faults KILL_ONE,KILL_ALL,PAUSE,FILL,STOP_GROUPS

**How it showed.** One node was killed 40 s after all had been. Puts went unserved for 13.8 s, where 5 are allowed. Nothing was lost. An earlier run of that seed had no stall, and nor had a later one with 32 cores.

**Cause.** Not traced. Eleven JVMs shared four cores, on a machine of 32 with a load of over 60. So starvation is likely, but [the slow time after a restart of all](12-slow-after-restart-of-all.md) and a fault of stand-ins aren't ruled out.

**Test.** None reproduces it.
