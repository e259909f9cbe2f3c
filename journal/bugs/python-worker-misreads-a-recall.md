# A Python worker dropped its connection when claims were recalled

Status: fixed

**Found by** `LibrariesTest`, on a machine so busy that a worker's handlers stalled. 0.11.0 has it too.

**How it showed.** "The worker is held up: the reply is not an evbuf gateway's." The worker opened a new loop, and lost nothing. Any claims in that reply waited out their leases.

**Cause.** The gateway sent `RECALL` as a status, and the Python library knows only `OK` and `SAVED`. No test of a library reached a recall.

**Fix.** It is a string, as `READY` is. `test_it_gives_back_what_it_claimed_ahead_once_its_handlers_stall` shows it.
