# A delete gets `FULL` just as its group's stop ends

Status: fixed

**Found by** seed 14013249, at `2af78177` and at `1c802ab5`.

**How it shows.** A group is stopped until an operator declares a node lost. 0.4 s later a delete with a deadline of 300 ms ends in `FULL`, on nodes that are 12% full.
The refusal loses nothing, but a renewal that is refused like this can cost a lease.

**Cause.** A node sends a link payloads until `crowdedReplies` are unread, and past that same level it refused every call but a put. So the last payload that it agreed to send shut out the worker's actions.
Here the node answered a claim that had waited through the stop, and the delete came 0.3 ms later, too near its deadline for another send. The stop only supplied that timing.

**Wrong guess.** That the delete had waited behind resent calls, and the checker's idea of an overload was too narrow. The checker was right, and is unchanged.

**Fix.** A link's bounds, on unread replies and on calls under way, no longer apply to any action. As with a put, its reply is shorter than the call, so refusing it saved next to no memory.
A group still takes only 2,048 uncommitted commands, and the transport still stops reading a link with 8 MiB unread.

**Test.** `CrowdedLinkScenarioTest`, for each kind of action.
