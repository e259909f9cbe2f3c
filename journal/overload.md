# Where an overload waits

`main` at scale 4 had 242 elections for one kill, and wrote 3.9 bytes per payload byte. From reading the code, there were two causes:

- Every bound was by group: 16 MB uncommitted on the owner, 8 MB in flight from a client. With 48 groups and 80 readouts
  none took hold before the disks' queues were seconds long.
- A client asked a group's replicas about its owner once a reply was 80 ms late. So every client asked about every group just
  when the nodes were busiest.

Since `21b3203` an owner bounds the uncommitted bytes of all its groups together, a client has a `Window` for each node, and
"late" follows the round trip. Twelve seconds of `main` at scale 3.5 without the kill, on a disk that fell to 430 MB/s, then
had no election and wrote 3.2 bytes per byte, at the disk's full speed. That is a milder test than the first.

Two options were dropped. Not reading a readout's socket would cost nothing, but the client takes a silent link for a frozen
node. Refusing a batch before hashing it saves CPU, but would tell the retries in it that they aren't stored.

**Still open:** when the event loop is the limit, throughput falls by half or more past the peak, and 4 to 4.9 bytes are written per
byte. Checkpoints were 23% of the loop in such a run. The likely cause is that readouts drift apart, so that thousands of
half-built events are saved again and again. Whether the windows make this start sooner is not known: before them, four runs
at 7,000 events/s saved every put; after them, one of four did, on other machines and with smaller or slower disks. Admitting
the fragments of the oldest events first should end it.
