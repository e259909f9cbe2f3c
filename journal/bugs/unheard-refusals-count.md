# A summary counts a refusal whose answer never reached its readout

Status: limit

**Found by** a developer, a model, as what [an earlier fix](terminated-gateway-counts-unanswered-refusals.md) left.

**How it shows.** A flood into a closed run was ended by terminating its gateway. The summary had 311,296 refusals, of which the readouts had heard 262,674.

**Why no fix exists.** The gateway can't know which of its last answers a program has read. It can count a refusal before that, or wait for a receipt that a dying program never sends. Each of those puts was in fact refused, so counting it is the true account of what was not saved.
