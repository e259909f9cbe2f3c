# The benchmark charged puts for stopped groups to its load machine

Status: fixed

**Found by** a model, with two of twelve nodes dead.

**How it showed.** Over 16,000 unsaved puts had the cause `LOAD_MACHINE`.

**Cause.** By the code, a put that was refused at once went to the load if it had been made 200 ms late.

**Fix.** The load's lateness doesn't count for a put that found no majority. In a repeat of `two-dead`, all 32,768 unsaved puts had the cause `TWO_BAD_MEMBERS`.

**Tests.** `PutCausesTest.aPutThatFoundNoMajorityIsNotTheLoadsThoughItWasMadeLate`.
