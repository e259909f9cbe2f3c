# After an ordinary user's logout, a stopped node's restart counts as a reboot

Status: open

Harm: stall

Meanwhile: Run nodes as a system user, or set logind's `RemoveIPC=no`.

**Found by** the checker of the limits' proofs, a model, by reading.

**How it shows.** logind deletes an ordinary user's files in `/dev/shm` at the last logout. A node that is stopped then starts without its marker. No data is at risk, but beside a dead node its groups [wait for an operator](restart-without-a-marker.md).

**Cause.** The marker has one place.

**What was weighed.** Nothing was built. Debian's `/run/lock` would last, but it holds 5M for all users, and other systems close it to ordinary ones. With two places, a start that sees only one leaves an older marker in the other. That one could later vouch for an older disk, which would risk data to save a wait.

**Test.** `MarkerFilesTest.aStoppedNodeKeepsItsMarkerThroughALogout` is expected to fail.
