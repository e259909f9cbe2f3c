# A dump confirms doubtful keeps, omits marks, and has refused puts

Status: fixed

Two testers of the operator's tools, both models, found these on nodes that were killed with unapplied entries:

- 64 keeps that never committed had `unconfirmed` 0. `Remains` had applied them, so a second handling in `StoredEvents` found no token. Its unit test had left `Remains` out, and passed.
- An acknowledged mark was in no dump, since `Remains` skipped marks.
- Puts that had got `EVENT_CLOSED` came back in a replay, since the puts behind such a mark were applied.

`Remains` now takes marks in, and no put behind a close. That loses no saved put: if the put committed, so did the entry before it. The second handling is gone. An event is unconfirmed if unapplied entries have moved it on, or would close it.

`StoredEventsTest` shows all three.
