# A review of the server and the client, at real sizes

The simulator's fragments are 15 KB at most, and it has no heap and no transport bounds. So the server and the client's
core were read against the design's rules with the largest sizes in mind, and each suspicion was tried on the real code. No way
to lose an acknowledged fragment or to give a wrong answer turned up. Most faults were of one kind: a small call that costs much
more memory than its own bytes.

## Found and fixed

| Fault | How it showed | Fix |
|---|---|---|
| Puts were admitted by their bytes, but an event's first fragment takes the index of all its fragments | One put of 4,096 one-byte fragments, in a run of 4,096 subdetectors, took 335 MB and broke an invariant on applying, which every replica does (`BurstTest`) | Owners also have a credit of index. Fragments past it are answered "again", which the client hides |
| Room for a reply was checked on arrival, but calls that come together are answered together | 100 reads of 4 MiB got their client cut off at each retry, and ended in `NO_MAJORITY` after 30 s (`RealSizesTest`). Claims could gather without bound on the heap (`BurstTest`) | Room is checked just before reading, for the link and for the node. A claim then stands without its fragments |
| A checkpoint is made in memory, and closing a run changes every half-built event | With 1.2 million of them and `-Xmx2g`, one of three real nodes ran out of its 512 MB of buffers | No fixed ceiling. The pause remains, and is documented |
| A learner stopped filling at 90% | A node replaced while the buffer was full left 19 of 24 groups short of a copy, with 915 kB to go, until something drained (`FaultScenarioTest`) | It goes on while the voters are as full |
| An unreadable block read as zeros, as a new file does | A disk that had lost both superblocks passed for a new one, to be overwritten (`FileDiskTest`) | It reads as ones |
| A put that never left the client's queue ended as `NO_MAJORITY` | Under overload, with every node up (`PutRefusalTest`) | It gets the answer of those ahead of it |
| `node drain` could wait for ever | With a node that had just died (`RecoveryIT`) | The controller counts only nodes that report, and the command gives up when nothing can move |
| A stopping node logged stack traces | 8 in 300 quick starts and stops, none after the fix | The transport closes before its loop does, and a late look-up is dropped |
| Uncommitted claims and actions had no bound | `BurstTest` | 2,048 a group |
| The reply to `HELLO` had no `version` | Redis and Valkey both send it | Added |

These were fixed from reading and arithmetic alone, and no test shows them: states in transit and old copies of checkpoint
items could outgrow the heap beside a full index; sparse finished events took over twice their estimate; the controller's
reply to `status` could pass the frame limit and stop it; a third salvage could reuse a token.

## Wrong guesses

- A crowd of 64 workers claiming 4 MiB events was to be cut off by the transport. It wasn't, because the disk spaces the
  replies out. The harm was on the heap, which a test in one large JVM can't see.
- Closing a run over a full index was to kill every node at the default heap. With 474,000 events none died.
- Fragments of up to 4 MiB on the smallest disks were to exhaust the reserves. Three replicas on 128M and five on 192M, kept
  full for 50 s through kills, a pause and a wipe, lost nothing and drained.

## Left as it is

- Finished events with far-apart numbers fill the index until their run closes. Bounding that needs a new stored form, or
  answering `FINISHED` for events that never came.
- One group's state still passes through the heap whole. That matters if a node has very few groups and a full index.
- Closing a run, or marking a span, is one entry however many events it changes.

## Tests that were changed after failing

| Change | As strict as before? |
|---|---|
| The command line's stale-token test leases for 1 s, not 100 ms | Yes on fencing: the next claim still waits for a real expiry, and all five verbs must be refused. It now demands only that the attempt rises by one, not that it is 2 |
| The simulator judges a group by its newest owner | Stricter as a check. As a fault model it withholds only a second loss, which nothing promises to survive |
| It accepts `FULL` for an action on a claim | Weaker: it would pass a full node that refuses deletes for a while. Scenarios still demand `OK` on a full buffer |
| It accepts `FULL` for the retry of a saved fragment, and the audit floods from another client | Weaker than the design, which promises `SAVED`. An owner now answers the retries in a batch that it has no room for, but a client's own queue may still refuse one |
| It rolls a disk back only after a second of contact | Weaker. Peers save marks every 150 ms, so a rollback just as the only witness crashes goes unseen |
| Its large cluster has 200 nodes in the tests, not 1,000 | The same limits on a smaller case. The larger one is run by hand |
