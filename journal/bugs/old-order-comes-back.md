# An order that was answered `OK` was carried out again, and undid later ones

Status: fixed

**Found by** the tester of the promises, a model.

**How it showed.** An operator's machine lost its path to one node for 5 s. A leave-out went round through another node, and was put back. When the path
returned, the subdetector was left out again, and all its fragments got `EVENT_CLOSED`. A change to a run came back likewise, and a mark closed events that began after its answer.

**Cause.** The kernel delivered the first send, from a socket that the client had closed. Nothing told it from a new order.

**Fix.** An order by itself only gets a ticket, and is carried out when it comes back with one. `Tickets` has the rule: a ticket is void once it or a later one
has been spent on the same subject, once the group's term or the node's process is another, and from its call's deadline on. Only that last part reads a clock, the node's own.
A mark that takes several log entries stops when a later send of it is answered, or at its deadline.

| Request | Why a late send is harmless |
|---|---|
| Open, close, leave-out, put-back, change | Ticket; the subject is the run |
| Drain and its undo, zone out and back, declare-lost and its end of the controller's wait, salvage, init | Ticket; they share one subject |
| Mark, discard, and [later](take-back-acts-after-its-deadline.md) take-back | Ticket; each is a subject of its own, as none undoes another |
| Release from quarantine, and every other action | It names a claim's token, which no later claim has |
| Put | A fragment is written once |
| A report of refusals | It has a sequence number |
| Claim | It has no ticket. It starts a lease that nobody holds, as when its reply is lost, and undoes nothing |

**Not chosen.** An id that the state remembers needs a place on disk, and doesn't stop a send of a call that ended in `UNKNOWN`. With an expected revision, orders that come
together turn each other away, and an order that changes nothing voids nothing. One subject for all would let a stream of marks starve a distant operator.

**Cost.** One more round trip for each order, and for each time that it is put off. Puts and claims are untouched. A mark no longer goes on after its deadline.
While a call is still unanswered, it may be carried out twice, as before. If its client dies, its send may act until the deadline, but not after a later order on its subject.

**Tests.** `LateOrderScenarioTest`, `TicketsTest`.
