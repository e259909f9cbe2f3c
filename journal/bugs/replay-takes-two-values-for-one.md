# A replay takes two values for one if each ends in its own CRC

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** With two archives of one run's number, it exited with 0, and 200 of 400 fragments were never put.

**Cause.** Repeats were compared by CRC-32, which is the same for all values that end in their own. The buffer's hash avoids CRCs for that very reason.

**Fix.** Repeats are compared by the buffer's own hash, file by file.

**What failed.** Comparing the bytes row by row reopened a file for each event, once the repeats lay in more than four others. A tester, a model, timed 55 s in place of 12.

**Cost.** A replay reads every copy of a repeated fragment, and stops if any is damaged.

**Tests.** `ReplayTest.alsoIfEachEndsInItsOwnCrc`.
