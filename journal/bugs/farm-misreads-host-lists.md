# `tools/farm` reads three machines as six

Status: fixed

**Found by** a tester of 0.9.1, a model.

**Cause.** Every word of the file was a machine. A batch system lists a machine once for each core, and `/etc/hosts` gives an address and its names.

**Fix.** A machine counts once. Names after an address are its aliases, as is the short form of a name on the same line. A bare number, such as a count of cores, is refused.
`tools/tunnel-bench` had repeated its load's host on purpose, and now gives each share a port.

**Test.** `FarmIT.threeMachinesAreReadAsThree` and `aCountOfCoresIsNoHost`.
