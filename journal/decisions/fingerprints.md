# Telling a repeat from a conflict

## The problem

`RETRY` gives an identical put `SAVED`, and any other `CONFLICT`. Nodes decided that by length and XXH3, and anybody can make two values with one XXH3.
0.16.0 [compared the saved bytes](../bugs/owner-compares-only-hashes.md) where it had both values. That left [three cases](../bugs/forged-values-pass-as-identical.md) in which one is gone: a deleted event, a damaged copy, and a client that asks without sending.
It also made each repeat a read, so that a mass resend took four times as long and cost other runs their puts.

The simulator had never forged a value. Once a tenth of its keys had versions that share a hash, 8 of 60 seeds failed, seven of them with "has had two values".

## The options

These are µs of CPU for 40 values of 2 KiB, on a busy EPYC with SHA instructions and JDK 17. The first column is from a survey before the work, and the second from a loop over a direct buffer, as a node has it.
At their highest rate, the nodes of 0.16.0 take about 430 µs for such an event.

| One pass | Survey | In a buffer | |
|---|--:|--:|---|
| XXH3, native | 3–4 | | A secret seed doesn't help: readouts must know it, and nothing is proven |
| NH | 12–19 | | It would be cryptography of our own |
| GHASH | 20–22 | | It needs the JDK's internals opened |
| **Polymur, copied to an array first** | 23–33 | 34–36 | Without the copy it took 33–36 |
| Polymur, through hash4j's `ByteAccess` | | 40–44 | The wrong guess was that the copy would cost more |
| SHA-256 | 54–73 | 75–83 | It needs no key, and would prove any repeat without its bytes |
| GMAC through `Cipher` | 96 | | |

A node with one core and no TLS runs without the optimising compiler. Polymur then takes 95 to 100 µs, and SHA-256 over 1,000.

SHA-256 on the owner alone would be the simplest design, but takes 13% or more of the nodes' CPU. Polymur is a polynomial hash with a proven bound: under a secret key, two different values of 2 KiB collide with a chance of 2^-49, and two of 4 MiB with 2^-38. Each guess costs a put.

## The design

- **The key.** A group's first owner draws it and logs it, ahead of any put. Neither it nor a fingerprint reaches a client. Nodes now draw from `SecureRandom`, since the ids that they publish gave away the state of their former generator.
- **Only the owner computes.** The fingerprints go into the put's entry, so followers judge a repeat alike, with or without their copy. `FrameChecker` takes them, on an I/O thread if there is one, under the key that the group's last put needed. A wrong guess costs one more pass.
- **No proof without bytes.** A comparison by length and hash gets `ALIKE`, and the bytes follow. If they never do, the put ends as `UNKNOWN`, since `FULL` would say that it is not saved.
- **Labels.** On a slow link a large put is saved after its deadline, and so would be each repeat that carried it again. So a put of 256 KiB or more has a random label, and the node remembers the fingerprints of the last 4,096 labels. The client checks by SHA-256 that a repeat has the value in doubt, and then asks by its label. After a failover it sends the value once more.
- **Peers** name a payload that they want by its fingerprint too, since a survivor of a salvage may hold a forged twin that never committed.
- **A lost copy** is mended only by the right value, and the repeat gets `SAVED` only then. A repeat no longer finds damage that nobody knew of, as it reads nothing.
- **Older events** keep their layout, and `RepeatChecker` still compares their bytes. So a node that was full at its upgrade needs no more room.

### What failed

The first version, 0df6fdad, had no labels. It took a large value's fingerprint from its SHA-256, which any comparison could then carry. That also proved a large repeat for which a gateway had no room.
Its cost was put at a third more for large fragments, which overlooked the nodes without the optimising compiler. At 150 MB/s in fragments of 1 MB, those took 184 to 212 ms an event instead of 48, and no run was `ok`.

These were weighed and not built:

| Option | Why not |
|---|---|
| The key in each put's entry, with no entry of its own | If a group's first put is dropped in a failover, its resend gets another key, and the dropped one looks like a lost value |
| Hash and fingerprint for deleted events | The retry window would take 40% more at 40 fragments. The price of one is that a comparison can rule a value out only by its length there |
| A fingerprint of 40 or 48 bits, beside a length of 24 | It saves 2 to 4 bytes of 28, and loses the proof |
| Reserved room for the repeat of a put that ended as `UNKNOWN` | Client and gateway would each have to remember keys. A repeat gets in as soon as any put does |
| The client waits on for the late answer of a large put, with no label | It confirms nothing once the link has broken |

## The layouts

A put's entry is a table of rows, and columns beside it. An event's cells are laid out so that a delete only cuts off their end.

    entry:  run | rows: event u64, subdetector u16, length u32, hash u64 | column: fingerprint u64
    event:  rows: length i32, fingerprint u64 | column: position i64 | column: hash u64

| Bytes for each fragment | 0.16.0 | Now |
|---|--:|--:|
| On the wire from a readout | 22 | 22 |
| In an entry | 22 | 30 |
| In a held event | 20 | 28 |
| In a deleted event | 12 | 12 |

An event of 40 fragments is charged 1,440 bytes of heap instead of 1,120. Ten minutes of the full detector on 500 nodes are 360,000 events a node, so 518 MB instead of 403. The default heap has grown to match, from a 48th of the capacity to a 37th.

Where the index is what fills a node, as with half-built events of 40 fragments, it holds 23% fewer. Two fault tests fill a disk to a chosen point with such events, so their counts were scaled to the same bytes:
`ReturningFullScenarioTest` from 300, 750, 780 and 800 to 230, 575, 598 and 613, and `SpaceScenarioTest.anOverfullReplicaThatAMajorityNeedsTakesResults` from 330 and 350 to 243 and 258.

### Where later changes go

- **A trigger type** is one more column of `FragmentTable`, a byte a row, which is empty in a run without types. `Request.Put`, `Request.Compare` and `Command.Put` carry it as the last carries fingerprints. `Event.compare` is the place to refuse another type.
  In a stored event, bit 0x40 of the flags is free to say that a type's byte follows them, and the object has padding for it. Each event already stores its own count of cells, so one of a small type can have just its type's, with the run mapping subdetectors to places.
  [Trigger types](trigger-types.md) took the bit and the cells, but put the type into the length's top byte.
- **Rows in columns.** Nearly all code reads a table through `FragmentTable`'s accessors, so the 22-byte rows can become columns there. `PutHandler.admitted`, `Payloads.Wanted` and `Sender.check` are the others that know the row's size. Stored entries then need a further `@FormerComponents` on `Command.Put`.
- **One pass for each put.** `PutHandler.put` makes the one table that has all columns. What is worked out for each row, such as its holder and its event, belongs beside it. An event's cells need no change for that.

## What it costs

These are the nodes' ms of CPU for each event, from `evbuf bench` on `steady.json` for 15 s. Three nodes and the load shared three cores of a crowded machine, and the versions took turns.

| | 0.16.0 | The commit before | With fingerprints |
|---|---|---|---|
| 1,800 events/s of 40 x 2 KiB, without the optimising compiler | 0.823, 0.837, 0.824 | 0.828, 0.789, 0.825 | 0.894, 0.842, 0.890 |
| 15 events/s of 10 x 1 MB, likewise | 48.6, 48.0, 47.6, 45.7 | | 68.1, 64.1, 66.4 |

So the brief's fragments cost 6% more than in 0.16.0, and 7.5% more than just before. **Large ones cost 40% more,** since they had little but their bytes to pay for.
With the optimising compiler, only the loop above was timed: 35 µs are 8% of the 430 that an event takes at the highest rate.

A [mass resend](../bugs/mass-resend-overloads.md) of 330 MB took 1.5, 0.8, 1.0 and 1.0 s, where 0.16.0 took 5.6 to 8.6 s.

## What is left

- Events from before format 14 can still be forged as they could, until they are gone.
- [NH now goes before Polymur](put-path.md#nh-before-polymur), which more than halves the pass where there is an optimising compiler. The figures above are from before that.
- A copy on disk and a value on its way to a worker are guarded by [a checksum](checksums.md), against damage alone. Since that change, a repeat reads its copy again.
