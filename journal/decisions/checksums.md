# Seeing every flipped bit

## The problem

XXH3 alone judged a copy, and [a flipped bit reached a reader](../bugs/read-returns-bytes-that-nobody-sent.md). A hash promises nothing for a given value. A CRC sees every flipped bit, and every burst of up to 32, at any length.
But a CRC alone was once rejected for a good reason: fragments that end in their own all share one, so a misplaced block would pass.

## The options

| Option | Why not |
|---|---|
| Check the keyed fingerprint too | No client may have its key. It only makes a miss unlikely, and costs several times a CRC |
| A column of CRCs beside the hashes | 4 bytes more on 28 for each held fragment, so 11% more index at 40 fragments. Where the index fills a node, it would hold a tenth less |
| A CRC of 8 bits, in the length's spare byte | One in 256 wider damages of a hidden word would pass |
| A CRC of each reply, taken by the node | Damage in the node's memory would get a right CRC |
| XXH3 xor the CRC | The two changes can cancel |
| Accept either form, with no flag | The hidden word lets a readout choose a CRC that makes the forms equal |
| **Half the XXH3, and then the CRC32C** | Chosen. It takes the hash's 8 bytes, and a spare bit of the length says so |

Other damage, such as a misplaced block, passes with a chance of 2^-64. Between fragments that end in their own CRC32C it is 2^-32.

## Two forms

The readout takes the checksum, and its owner, each read from a disk and the worker check it. Level 14 has only the whole XXH3.

- `Fragments.at` converts, and the codec calls it for each link's level. It checks the form that it was given, and spoils the other if that fails. So a client of 0.17.0 is told of damage that its own hash can't see.
- An owner logs the form of its entry's level. One event may have fragments of both.
- A question without bytes has the whole XXH3 at any level. The half that both forms share can still show a conflict, and only a fingerprint proves a repeat.
- A copy of level 14 must also match its fingerprint. A dropped put may be under a key that never committed, so its entry's CRC judges it instead.

## Repeats

A repeat's readout drops its bytes on `SAVED`, so the owner must have [seen an intact copy](../bugs/repeat-is-saved-over-rot.md). One in its memory counts. It reads any other, 4 MiB at a time, while further repeats wait without their bytes.
If some wait their turn and the oldest read is 250 ms old, all are answered. The reads go on as a sample, and once one fails, every repeat waits for its own for a minute.

These are two resends in a row of 160,000 fragments of 2 KiB, as one of three nodes is killed. Reads took 100 ms, and all shared four cores of a crowded machine. Each row is one try.

| The owner | Resends, s | Repeats unsaved | Another run's slowest put, s |
|---|---|--:|--:|
| Reads nothing, as before | 0.9, 0.7 | 0 | 1.2 |
| Waits for every read | 7.5, and no second | 64,916 | 1.1 |
| **Waits until the disk is outrun** | 1.8, 0.8 | 0 | 1.6 |

With files in memory and no delay, waiting for every read took 1.5 and 1.1 s. That first passed for the slow case, as the delay had not loaded, and nearly had the limit removed.
Logging each repeat anew was not built. It at least doubles the traffic, and those nodes had no room for 330 MB more. So [a slow disk's mass resend](../bugs/mass-resend-passes-over-rot.md) can still pass over rot.

## What it costs

No byte more on the wire, in the log or in the index.

The CRCs of 40 values of 2 KiB took 2.6 to 6.3 µs in a loop on a crowded machine, and 11 to 17 without the optimising compiler. Readout, owner and worker each take them once.
That is about 1% of the nodes' CPU, and `evbuf bench` could not tell it from noise. At 1,800 events/s of `steady.json`, cold and on four crowded cores, the nodes took 1.034 and 1.041 ms an event before, and 1.066 and 1.014 after. The clients took 0.648 and 0.671, and then 0.723 and 0.681. A third run of each was not `ok`, at 1.298 before and 1.750 after.

Until `finalize`, and for clients of 0.17.0, each conversion is one more XXH3 and CRC. A read from disk of a copy of level 14 also takes its fingerprint. Neither was timed.
