# The advice to open a new run left the trigger stopped

Status: fixed

**Found by** the tester who ran a season from the manual, a model, on 0.13.0.

**How it showed.** The new run saved its puts, but the busy signal stayed up.

**Cause.** The signal counts every open run, and the advice did not say to close the old one.

**Fix.** It names the runs to close. It also says that puts for the stopped groups fail under a higher `--max-stopped`.

**Tests.** `BlameTest.theAdviceOfANewRunSaysToCloseTheOldOne`.
