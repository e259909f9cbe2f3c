# `--claim-after` is shorter if it is counted from a slow `SAVED`

Status: limit

**Found by** the tester who records clients' calls, a model.

**How it shows.** With `--claim-after 3s` and syncs that paused for 3 s, a filter had an event 0.1 s after its readout heard `SAVED`.

**Why no fix exists.** The wait begins when the last fragment reaches the group's owner. It can't begin when the readout hears the answer, since no node knows that moment: a reply may be late by any time. That is why `LEASE` too counts from a send.

The purpose of the wait holds all the same. A `run keep` that reaches the owner within it enters the log before any claim of the event, however slow the disks are.
