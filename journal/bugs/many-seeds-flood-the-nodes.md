# Clients with many seeds flood the nodes with pings

Status: fixed

**Found by** a developer, a model, in the first run of `halden-60` since 0.6.0.

**How it showed.** `evbuf bench workloads/halden-60.json --scale 0.1` was not `ok` in two of three runs on an idle machine: a readout had 1.07 and 1.20 times as many unacknowledged bytes as its memory holds. No fragment was lost. It also failed on a machine with a load of 102.

**Cause.** Since [bug 34](34-old-nodes-capture-clients.md) a client that keeps calling pings all its seeds every 1.5 s. On one machine the benchmark lists every node as a seed, as a user may. So 640 clients sent 60 nodes about 25,000 pings a second. Each answer also rebuilt the list of seeds. The costs had been timed only on small clusters.

**Wrong guess.** That slow answers set off the pings for silent nodes. That rule is as it was in 0.6.0.

**Fix.** Of more than five seeds, a round that asks ahead pings a random half. Their answers prove that no majority has left. If one is missing after 400 ms, all are asked as before. The list is built once.

**Not done.** Asking a fixed few would let a client miss a majority that has left. Giving the benchmark's clients fewer seeds would have changed the test.

**Tests.** `SeedCheckTest.aClientWithManySeedsPingsHalfOfThem`. Two beside it show that silent seeds delay no put, and that a bare majority is still noticed.
