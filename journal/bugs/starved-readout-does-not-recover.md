# A starved machine's readouts don't recover in a large cluster

Status: open

**Found by** [the full load on 400 nodes](../full-size.md#on-400-nodes).

**How it shows.** The host of one machine of the load took three of its eight cores. Its puts then ended `NO_MAJORITY` or `UNKNOWN` for the run's last 100 s, between bursts too.
Its process took over three cores where the others took 0.8, and it resent 5,000 segments a second. Nothing that was saved was lost.

**Cause.** Not traced. Its slowest puts lost their links to healthy nodes within 1.2 s. A guess: its clients take their own delay for the nodes' silence,
and the handshakes with 400 nodes then keep the machine saturated.

**Meanwhile.** Give readouts cores of their own.

**Test.** None yet. It has been seen once, and only at that size.
