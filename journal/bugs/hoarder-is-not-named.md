# The status named no worker that hoards events on short leases

Status: fixed

**Found by** a model, and repeated on three nodes of 0.12.0.

**How it showed.** Beside a sound worker, one claimed 100 events at a time for 2 s, and finished none. The status said "the farm is too slow", and advised more workers.

**Cause.** Only a claim that was 20 s old named its worker. Reports count failed claims, but not whose they were.

**Fix.** While many claims fail, the monitor lists each run's oldest claims again and again. An event that comes back in a later attempt counts against its former holder.

**Not chosen.** One list alone would blame the worker that clears up after a dead one. Names in the nodes' reports would be exact, but change a message.

**Cost.** While many claims fail, each poll asks every group, and `evbuf status` takes up to 5 s more. It can miss a lease that is longer than that, which the page sees.
A hoarder goes unnamed if others finish its events between two lists, or while a group is stopped. The controller's log and the metrics don't name it.

**Tests.** `LiveClusterTest.namesAWorkerThatHoardsEventsOnShortLeases`, and `ClaimTrailTest`.
