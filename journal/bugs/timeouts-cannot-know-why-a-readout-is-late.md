# A timeout marks the events of a readout that was waiting for another group

Status: limit

**Found by** a developer, a model, as what [an earlier fix](freeze-times-events-out.md) left.

**How it shows.** A readout waits for a frozen group before it puts to a healthy one. There its events may time out meanwhile.

**Why no fix exists.** The healthy group sees a readout that has sent nothing, just as if it were dead, and a run with a timeout has asked to go on then. Pausing every timer whenever any group is slow would switch the timeout off in a large cluster. The libraries' writers don't wait like that, and timeouts are off by default.
