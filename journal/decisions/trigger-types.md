# Trigger types

## The problem

Every event needed every subdetector. A calibration trigger that reads 2 of 400 so needed 398 empty fragments, and its idle readouts had to hear of each trigger.
In a trial of 0.16.0, 3,000 such events took 13 s instead of 0.2 s, and their 12 MB filled a tenth of a node of 1.5G.
A filter could not ask for them either. One that gave other events back made 2,590 claims in 10 s, and found none of its 20.

## The design

- **The declaration** is part of a run's settings, and never changes. A type's subdetectors are a bitmap, so equal sets are equal however they were typed, and 32 types of 4,096 take under 18 KB. One limit then bounds it all.
- **A row** has its type's number in the top byte of its length, which no fragment of up to 4 MiB uses. So no message or entry grew, and older entries read as untyped.
- **The rule** is in `Queries.settledAnswer`, which an owner asks before it logs a put, and every replica as it applies one. Two types can both enter the log, and the first wins.
- **An event** has cells only for its type's subdetectors, and `CellPlaces` gives each one's rank. An event of 2 of 400 is charged 376 bytes of heap, where it was 11,520. A checkpoint has three more bytes for it.
- **Each type has a list** in each stage, so a claim compares at most 32 heads and walks past nothing. A node counts watchers for each choice of types, so a lone worker of a rare type watches every node.
- **A grant** carries its type's bitmap. The gateway and the archiver count a claim's fragments by it, and need no copy of the run.
- **A full buffer** judges an event that has yet to begin by the type of its latest offer.
- **A busy node** counts as owed only the fragments of a taken event's type. At first it waited seconds for all the run's, and so would have held back needlessly.
- **A readout** is compared with the others only in the types that it has sent. Those marks are in the readouts' own reports, since the ledgers are polled at other times, and a burst after a pause would look like a silence.

## The options

None of the rejected ones was built, so they have no timings.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a put has its type | The length's top byte | A column, as [planned](fingerprints.md#where-later-changes-go): four messages and every copy of rows would have to carry it. The subdetector's four spare bits allow only 15 types |
| The answer to another type | `WRONG_TYPE` | `CONFLICT` promises that the key has a value. `INVALID` doesn't settle an earlier send that is in doubt |
| A put without a type | `INVALID` | A default type would let an old readout fix an event's type by accident |
| The gateway's put | `1001:calib` | A keyword would hold for a whole batch, so writers would have to sort. A fourth word would break the count by which the gateway knows a value before it has room for it |
| Finding a rare type | A list for each | One list with a cursor, as streams have, walks each backlog once for each choice |
| The files | A dataset of names, and a state for a subdetector outside the type | An attribute with the declarations can outgrow HDF5's 64 KB. Only typed files have `format_version` 2, so that 0.16.0 doesn't call them damaged |

## What it gains and costs

These are events/s, the least and the most of three runs. Three nodes in memory, a gateway and the client shared four cores of a crowded machine. Each run was of 200 to 3,000 events, with fragments of 2 KiB, so the ratios mean more than the rates.
The gateway's own column is from redis-py, with pipelines of 100 events and claims of 64. The others used a loop of 32 slots.

| | Java | Gateway | C++ | Python |
|---|--:|--:|--:|--:|
| Puts of 2 of 400, with empty fragments | 1,570–1,990 | 1,120–1,290 | 1,230–1,340 | 331–336 |
| The same as a type | 9,280–58,800 | 12,400–17,100 | 54,500–64,600 | 30,900–44,300 |
| Filtering the former | 2,390–3,320 | 1,190–1,390 | 2,450–2,570 | 1,060–1,140 |
| Filtering the latter | 3,700–6,810 | 5,560–9,430 | 6,850–7,900 | 6,040–7,060 |
| Puts of 40 of 40, without types | 4,380–6,160 | 2,480–3,230 | 4,560–5,180 | 2,760–3,040 |
| The same as a type | 4,080–7,620 | 2,970–3,310 | 4,780–5,290 | 2,650–2,780 |
| Filtering the former | 4,020–6,300 | 2,370–3,370 | 3,910–5,390 | 2,670–3,240 |
| Filtering the latter | 3,560–6,480 | 2,340–3,050 | 3,720–4,560 | 2,730–3,090 |
| ms to claim one rare event behind that backlog | 2.0–3.6 | 2.1–46 | 1.6–4.4 | 3.2–25 |

In all three pairs, Python's typed puts were 2 to 11% slower, and typed events were filtered 4 to 15% slower in C++ and 1 to 10% through redis-py. The other pairs went both ways.

A run without types takes one more byte in its settings, and one in each group's record. On `steady.json` for 15 s, in turns, the nodes took 1.477, 1.488 and 1.497 ms of CPU an event before the change, and 1.448, 1.530 and 1.486 after it.

`workloads/types.json` has bursts, a farm that starts 8 s late, and a kill. A fifth of its events have 2 of 40 subdetectors, and one in a thousand has 20 that are fifty times as large, with a worker of its own.
Both of its runs were `ok`: all 60,000 events were saved whole and finished, no put was refused, and the slowest took 381 and 501 ms.

## How it is checked

Two in five of the simulator's seeds give runs types. A tenth of their puts name a type at random, and some claims ask for types. So do two in five of its full buffers that must drain.
Without the rule of one type, seed 2 fails with "has had two types". `PlantedBugTest` keeps that, and a claim that ignores its choice.

The first ordered readouts could end by skipping events, which the test of a full buffer took for a stop. That was the test's fault.

## What is left

- The credits for new events, and a grant's room, reckon each event's index at the run's full width. That is safe, but lets a burst of a small type into a nearly full node more slowly.
- Loops over an event still visit all the run's subdetectors, and a file has a column for each.
- The ledgers of spans and blocks, and the metrics, don't count by type.
- A range's width follows the mean size of events, not that of a rare large type.
