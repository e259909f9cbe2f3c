# The list of unclosed writers has one whose close never arrived, lacks news that was never sent, and names only the latest 2,048

Status: limit

**Found by** an audit of the journal, a model, by reasoning.

**Why no fix exists.**

- A writer whose link is cut, or whose gateway is dead, closes and exits. The cluster gets just the same as if it had been killed with a fragment in its buffer, and then it must be listed. Any wait for the link has an end, or no such program could exit.
- A writer lives and dies while its gateway or the controller is out of reach. The controller gets nothing of it, as if it had never run. Writers could wait to be recorded, but open runs must need no controller.
- A writer that dies with its gateway is listed with the event of the last report, up to 4 s earlier. To know the very last, the controller would have to commit before each `SAVED`, and open runs must need no controller.
- Writers can end without number, and the controller's disk is finite, so some names must go. It keeps the latest 2,048, and each run's exact count. For the same reason it follows 2,048 connected writers, five times the design's readouts, and learns of further ones' ends only from their gateways.
