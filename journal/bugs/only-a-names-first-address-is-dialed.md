# Only a name's first address is dialed

Status: fixed

**Found by** a tester, a model.

**How it showed.** `/etc/hosts` had a machine's name twice: on Debian's line for 127.0.1.1, and in the site's list. Commands on that machine couldn't reach its own node.

**Cause.** A node listens on its name's first address beyond loopback, and `Transport` dialed the very first.

**Fix.** It tries each in turn, as the C++ and Python libraries do. At first a silent address still hid those after it. It now goes to the back after 250 ms, and each further try gets that much longer.

**Not taken.** Dialing the address that a listener would choose misses a node that was told to listen on loopback.

**Test.** `TransportTest.aDiallerTriesEachAddressOfAName` and `aSilentFirstAddressHidesNoOther`.
