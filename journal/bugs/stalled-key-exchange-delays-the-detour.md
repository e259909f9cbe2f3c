# With credentials, a path that loses large packets gets no detour in time

Status: fixed

**Found by** the record tester, a model.

**How it showed.** One client machine lost packets above 1,400 bytes to and from one of three nodes. Every `evbuf run show` there ended in `NO_MAJORITY`, and a running readout's puts failed for 7 to 9 s. Without credentials no command failed.

**Cause.** The hello passed and the certificates didn't. The client tried [no detour](client-loses-large-packets.md) while keys were being exchanged, and that lasted past the call's deadline.

**Fix.** An exchange of keys no longer puts the detour off. In the tester's case every put was then saved, the slowest in 3.3 s, and all four commands succeeded.

**Cost.** A client can't tell this from a node that is over 3 s behind with its handshakes. Such a node gets one more handshake every 5 s for each waiting client, from a peer.
A tester restarted a node with 660 clients, on a busy core that it shared with one of an older build. After 18 s it had about 300, 130 and 490 direct links in use, against 510, 640 and 660, and every put was saved.
The older node had begun up to 4 s sooner. In one run with 500 clients, beside another test, 34 of 11,740 puts failed, against none.

**Tests.** `StalledHandshakeTest.soDoesAnExchangeOfKeysThatStalls`.
