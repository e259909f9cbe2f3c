# Past the retry window, a repeat is answered by its event's fate

Status: limit

**Found by** the auditor of the journal, a model, as what two fixes left ([5](05-finished-for-what-never-came.md), [6](06-retry-window-shrinks.md)).

**How it shows.** A put that comes after its event's retry window gets `FINISHED`, even if that very fragment was never stored. And the default window shrinks once half of a node is in use.

**Why no fix exists.** To answer for each fragment, a node must keep something of each deleted one, and a run may have any number. So in bounded memory (`BOUNDED`) it must forget, and sooner if live events need the room. `FINISHED` is true of the event, and the ledger counts that as incomplete. A window that the run names itself is kept, at the price of room.
