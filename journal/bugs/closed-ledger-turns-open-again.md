# A block's ledger that was given as closed could be given as open again

Status: fixed

**Found by** a developer, a model, as seed 701051 of a sweep of 2,200, at `50fe1f84`.

**How it showed.** The first call was answered by seven groups, which had all closed the block. Three seconds later a second call also asked an eighth, which had just got a new owner and had yet to commit the close. The sum then said that the block was open.

**Cause.** Of a slot's two groups, a ledger leaves one out if the other says promptly that it holds all the slot's ranges in the block. Otherwise it asks both. So the groups that are asked vary from call to call, and one open share made the sum open.

**Fix.** A ledger is open only if all its shares are (`BlockShares`). If they differ, a close is on its way, and the call asks again until each group has it. Any two calls share a group, namely the holder or both of a slot, so none can say open after one has said closed.

I first meant to leave out a group without a part of the block, whether it answers or not. But a home with a new owner doesn't know that it holds a range without events, and an open stand-in could still be given such a range.

The other sums have no such fault. A span's ledger has no state, and a group without a part adds no event to it. A run's ledger, its end and its summary go by all its groups.

**Cost.** A ledger that is asked for during a close takes another round trip or more. It gets `NO_MAJORITY` if the close doesn't reach one of its groups by the deadline, where it used to say open.

**Test.** `ClosingBlockScenarioTest`.
