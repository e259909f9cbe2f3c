# An independent test of stand-ins

No range was split, no saved fragment was hidden, and no event was finished twice, outside what a salvage lists. Four other bugs were found.

## What is promised, and how it was checked

| Promise | Check of the clients' record |
|---|---|
| A range has one holder | All tokens of a range name one group, and no scan repeats a key |
| `READ` | A get, scan or claim has every fragment saved or read before it, unless a delete was sent |
| `WRITE_ONCE`, `RETRY` | All answers and reads of a key agree on one value. No saved key gets `FULL`. `FINISHED` follows a delete |
| `REFUSAL`, `CLOSED` | A key that was refused as closed, or a value whose every put was refused, is never seen. Nothing new is saved after a close |
| `FINAL` | One token deletes an event, which is never read or claimed again |
| `LEDGER` | A span's count lies between what was saved and what may have been. `finishedThrough` passes no held event |
| `PROGRESS` | After the drain, every saved event has been offered |
| Salvage discards nothing | With a survivor that had all its copies, every check above holds |
| Salvage accounts for the rest | Every missing or changed fragment lies in a gap that the ledger lists, of its holder if a claim showed that |

## The trials

Each had nine node processes of 128M with 18 groups, and a gateway, on four overloaded cores. Three Java clients with deadlines of 0.7 to 5 s, a new client every few seconds,
the gateway and the command line put, repeated and contradicted fragments. Numbers jumped by up to 2^24 and crossed 2^63. Marks, leave-outs, take-backs and claims by key ran throughout.
A fault hit one to three members of a slot's home, stand-in or referee, or of two of them. One in five had a close in its middle.

Together they made 763,080 puts and 165,521 reads, and stand-ins held 7,091 ranges. They ran at `270b6c41`, and the three marked * at `d7d02eb8`.

| Faults | Result |
|---|---|
| Kills, freezes, and cuts both ways, one way or from clients; ranges of 4, 1* and 32* | Held. The first trial's six alarms came from the checker, which took a log line for the command line's answer |
| The same, in a full buffer | Held |
| Two old disks and an empty one, in turn | Held |
| Salvage of a stand-in, and of a referee, after a pause | Nothing was lost |
| Salvage under load of a stand-in, of the controller*, and of another group | Every loss was in a gap |
| Salvage with no copy left, of a home and of a stand-in | Every loss was in a gap |
| Control: a stand-in that takes a silent home's ranges with no ruling | Caught: 344 claims in split ranges, 201 hidden fragments, 116 second values |

`testing/audit/run --nodes 7 --stand-ins` kept every promise in one basic round, before the two fixes. Stand-ins held 3,187 of its events.

## Finds

| Bug | Found by | Status |
|---|---|---|
| [An invalid subdetector stops a node](../bugs/invalid-subdetector-without-a-ruling.md) | Reading | Fixed |
| [A stand-in's gap may never be listed](../bugs/guest-gap-never-added.md) | Reading | Fixed |
| [A slot without judges raises no busy signal](../bugs/slot-without-judges-loses-events-unsignalled.md) | Salvage trials | Fixed |
| [Guests make a dense run uncertain](../bugs/guests-make-a-dense-run-uncertain.md) | Reading | Open |

One wrong guess: a run that opens right after a salvage could record a stale generation, and so silence its judges. In the simulator and in every trial, it skipped a salvaged group or had its new generation.
But one that opened with six nodes up had no stand-ins, and keeps none when the others return.

## Not tried

Five replicas, TLS, power cuts, the C++ and Python writers, dumps of guests, old members that return cut off after a salvage, and two rolled-back disks of one judge, where the manual admits a split.
Keeps and archivers ran only in the audit. The bounds on stranded ranges and on a jump's delay were not timed.
