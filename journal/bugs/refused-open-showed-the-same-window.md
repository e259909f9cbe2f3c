# A refused `run open` showed the very retry window that was asked for

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** `run open --retry-window 5m`, given under 0.6.0 and repeated after the upgrade, was refused: "already open, with retryWindowMs=300000".

**Cause.** 0.6.0 stored that window as the default, which gives way. One that is asked for now holds in full, so the settings do differ, and the message didn't show how.

**Fix.** The message names the difference, and the upgrade step says to leave the option out.

**Rejected.** Accepting the order. It would acknowledge a window that isn't in force, so the tester's script, which demands that, still exits 1.

**Tests.** `AdminCommandsTest.anOpenWithOtherSettingsIsRefused`.
