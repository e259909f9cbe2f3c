# An overload that has filled the buffer leaves a fifth of its fragments in half-built events

Status: fixed

**Found by** the author of [the ladder](../decisions/ladder.md), a model, in `OverloadModel`.

**How it shows.** A trigger ignores the busy signal until the buffer is full, and its readouts don't resend. Three modelled nodes with a capacity of 2,600 events/s then save 1,400 to 1,800 whole, and 18 to 27% of the saved fragments are in events that never complete.
While there is room, they save 2,800 whole, and leave 1 to 3% in such events.

0.16.0 saved 2,100 to 2,400 in the same runs. It never filled there, since it refused puts so that workers could go on.

**Cause,** from a trace of each second. Once the buffer is full, workers stop yielding, and the save rate halves. Light readouts have begun the next two seconds of events by then, so those can't be shed, and the heaviest readout misses their deadline.
Payloads that find no room are also read before they are refused, which takes time from the rest.

**Fix.** A busy node [takes no more events than it has room for](../decisions/shedding.md), and refuses fragments without room before they are sent. The buffer still [finishes fewer events](full-buffer-in-an-overload-finishes-less.md), and [an overload's onset splits some](onset-of-an-overload-splits-events.md), full or not.

**Tests.** `OverloadScenarioTest.thatFillsTheBuffer` and `ofASlowFarm`.
