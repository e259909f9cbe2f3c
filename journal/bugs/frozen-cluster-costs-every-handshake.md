# After all nodes froze for 4 s, a machine with thousands of TLS links lost puts for half a minute

Status: fixed

**Found by** a fixer, a model, beside [the starved readouts](starved-readout-does-not-recover.md).

**How it showed.** One process with a core of its own had 1,000 clients, and 4,000 TLS links to four nodes. The nodes were stopped for 4 s. Puts failed until 25 to 30 s after they went on, and the process's core was full throughout.

**Cause.** A client closed a link that had been silent for 2 s, since its path might drop everything. So all 4,000 had to shake hands again, at 80 to 180 a second.

**Fix.** The client still gives the link up and dials anew, but closes it only once a new one works (`SilentLink`). It sends a last ping on the old one. A node that thaws answers that before a handshake can end, and the client goes back to the old link.
Other frames don't count, since a path may fail in one direction only.

In three runs on a crowded machine, 12 to 548 links were new. In one, every put was saved from 10 s after the thaw. In the two whose cores also ran a build or a test, 2 and 650 more failed in the next 5 s.
Until then the client's core is full with the 16,000 puts that it held.

**Not chosen.** A longer silence limit would only move the bound, and slow the way round a cut.

**Cost.** One more socket for each silent node, with what was queued on it.

**Tests.** `SlowLinkTest.aNodeThatThawsIsUsedWithoutANewHandshake` and `aLinkThatOnlyReceivesIsNotTakenBack`.
