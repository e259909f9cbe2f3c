# 49. A few scans at once exhaust the gateway's heap, and it stays up, dead

Status: fixed

**Found by** the connectors tester and the field tester, both models.

**How it showed.** Four whole scans, or one connection that pipelined eight, ran the gateway out of heap. Its client thread died, and the process lived on. Later puts
got no reply, or the final `INVALID the client is closed`.

**Cause.** Each `EV.SCAN` made a whole `MergingScan`, which asked 16 groups for up to 16 MB and read ahead again after its one page. The memory budget saw only the finished page.
Samples, lists and ledgers gathered their groups' replies uncounted too. So did claims' grants, and a loop's leases and results.
Nothing watched the threads.

**Fix.**
- `MeteredReads` asks a meter before it holds a group's reply, and the gateway's meter is its budget. A refusal is `FULL OVERLOADED`.
- A scan's page asks the first group alone, and the others only if that isn't enough. It holds 8 MiB at most, never reads ahead, and drops late replies.
- Claims count until they are sent, and in a loop until they are done. Small ones may use 8 MiB of the reserve, because they drain the cluster. Others are given back.
- A closed client's `INVALID` reaches the caller as `UNKNOWN`.
- `Gateway.awaitClose` throws when a thread or the listening socket is gone, so the command exits with 1. A full heap ends the JVM.

**Not taken.** Reserving each read's worst case beforehand would have refused a dozen small scans on an idle gateway.

**Cost.** A ledger is refused while the gateway's memory is full. A sample or list whose replies pass 128 MiB never fits, and must ask for less. A claim takes two more atomic
updates, and in a loop a map entry.

**Tests.** `OwnTroubleTest`, and the first-page cases of `ScanTest`.
