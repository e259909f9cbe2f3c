# The gateway's unit takes the socket from its group at every start

Status: fixed

**Found by** the tester of public reports, a model.

**How it showed.** `/run/evbuf-gateway` was given to the readouts' group, with the setgid bit. After any start or crash of the unit they got "Permission denied".

**Cause.** systemd sets the owner and mode of a `RuntimeDirectory` at each start. Our wrong guess was that `RuntimeDirectoryPreserve` keeps those, but it keeps only the folder.

**Fix.** The unit makes the folder if it is missing, and otherwise leaves it alone. The manual gives the group by a line in `tmpfiles.d`, which also holds after a boot.

**Test.** `UnitsIT.theGatewaysSocketKeepsItsGroup`, which also runs the manual's line.
