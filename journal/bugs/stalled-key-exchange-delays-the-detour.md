# With credentials, a path that loses large packets gets no detour in time

Status: fixed

**Found by** the record tester, a model.

**How it showed.** One client machine lost packets above 1,400 bytes to and from one of three nodes. Every `evbuf run show` there ended in `NO_MAJORITY`, and a running readout's puts failed for 7 to 9 s. Without credentials no command failed.

**Cause.** The hello passed and the certificates didn't. The client tried [no detour](client-loses-large-packets.md) while keys were being exchanged, and that lasted past the call's deadline.

**Fix.** An exchange of keys no longer puts the detour off. In the tester's case every put was then saved, the slowest in 3.3 s, and all four commands succeeded.

**Cost.** A client can't tell this from a node that is over 3 s behind with its handshakes. Such a node gets one more handshake every 5 s for each waiting client, from a peer.

**Tests.** `StalledHandshakeTest.soDoesAnExchangeOfKeysThatStalls`.
