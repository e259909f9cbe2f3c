# 32. Salvage starts a group empty while its survivor runs at a new address

Status: fixed

**Found by** the tester who followed up leads, a model. Ten nodes lost power, and four disks were gone, with most of the controller's. One survivor came back at a new address,
and was named in `--connect`. `cluster salvage --group N` said "NOTHING: no copy is left", and 80 of 800 saved fragments were lost.

**Cause.** Salvage asked only the map's addresses, and only the controller can change those.

**Fix.** `NodeSearch` asks the map's addresses, the seeds, and every address at which one of those nodes has heard another, until no new one turns up. Salvage refuses to act while
a node is heard by others and doesn't answer the command. Plain salvage uses the same search, which settles the lead that it might do the same on a large cluster.
So does the status while the controller is down.

A node that nobody names and that has reached nobody can't be found. It reports to its own seeds and to the controller's voters, and pings its groups' nodes, so all of those must be dead.

**Cost.** A node's description carries its contacts. A dead address that only a contact names costs one more timeout.

**Test.** `NodeCommandsTest.salvageFindsASurvivorAtANewAddress`.
