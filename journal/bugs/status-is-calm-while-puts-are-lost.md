# The status said idle or flowing while puts were lost

Status: fixed

**Found by** the tester who ran a season from the manual, a model, on 0.13.0, and the tester of the page.

**How it showed.** After a mistyped block close every put was refused, and the status said that no readout was sending. With two of seven nodes dead it said that data was flowing, while a tenth of the puts failed.

**Cause.** It knew only the nodes' refusals for space, ignored clients' reports while any group was stopped, and assumed that stand-ins take everything.

**Fix.** The controller's owner reports what the runs' summaries gained in the last 7 s, of every kind, and that leads the sentence. `evbuf_failed_puts_total` and its alert have the same counts. This replaces the rule that one report is no sign of trouble. A first version gave the late reports of an outage their own episode, and they now go to the outage's.

**Cost.** One failed put makes the state `DEGRADED` for 7 s. [Without a controller](status-misses-lost-puts-without-a-controller.md) is a bug of its own.

**Tests.** `LostPutsTest`.
