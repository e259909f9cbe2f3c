# Discarding a run

**Problem.** A closed calibration run that nobody filters held its space, and with it the busy signal, for good.

| Option | Why not |
|---|---|
| A further state of the run in the map | It needs the controller, and another round of reports to learn that it is done |
| One entry that drops every event | It may touch most of a group's index in one turn of the loop |
| The client claims and deletes | It can't end other workers' claims, and stops if the client does |
| **One entry that ends the filtering, and then short steps by the owner's timers** | Chosen |

The client asks each group, once the map says that all have closed the run. So a refusal has discarded nothing. The first entry drops the
claimed events and hides the ready ones from filters. Any later owner carries on with the steps.

The events go through the retry window as deleted ones do, so a repeated put still gets `SAVED` and begins nothing.

A claim can be proposed before the discard is applied, and follow it in the log. It gets no events. Until then, a claim of an event that
wasn't waiting could only be a bug, and stopped the node.
