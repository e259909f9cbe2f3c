# Senders that stop after filling a gateway's memory with their bytes delay others until they are closed

Status: limit

**Found by** the fixer of [the case of booked room](stalled-batches-hold-others-up.md), a model, by reasoning.

**How it shows.** Each memory's worth of unfinished batches costs the others 2 to 4 s.

**Why no fix exists.** A batch must do nothing unless it arrives whole, so its start must be kept or its connection closed. Memory is finite, and only waiting tells a sender that has stopped from a slow one.
