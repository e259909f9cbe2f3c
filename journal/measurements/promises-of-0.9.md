# Checking the promises of 0.9.0

The record tester, a model that had written none of the code, listed the promises anew and held a record of calls at `6b5710cd` against them. Its loads and checkers were its own and an earlier tester's, not the audit's.
The machine was heavily shared, so no bound under 5 s was judged.

| Load | Calls | Faults |
|---|--:|--:|
| Five Java clients on 3 to 6 nodes of 128M, with three and five replicas. Two runs filled the buffer, and one had credentials. Its checker caught 18 of 18 planted lies | 2,539,996 | 59 |
| 17 actors with exact models, through two gateways, under overlapping faults | 150,768 | 176 |
| A readout, worker loops and an archiver, with one half-dead node at a time | 1,214,079 | 48 |

No confirmed data was lost, and no answer was wrong.

| Promise | Held against | Result |
|---|---|---|
| `DURABLE`, `WRITE_ONCE`, `RETRY` | 1,161,696 saved puts, 10,782 conflicts, 27,741 repeats | Kept |
| `REFUSAL` | 250,460 refused puts, but only 60 refused calls through gateways | Kept |
| `READ` | 147,922 gets, 20,980 scans | Kept |
| `CLOSED`, `ORDER` | 32,457 puts just after an order's answer, 2,457 alternating orders | Kept |
| `COMPLETE`, `ONE_CLAIM` | 264,874 claims, 46,045 of them not the first | Kept. `SPACE` and `SALVAGED` never arose |
| `FENCING`, `LEASE` | 310,872 calls of paused, dead and late workers | Kept |
| `FINAL`, `KEPT` | 221,554 deletes, 1,153 discards, 28,021 keeps | Kept |
| `LEDGER`, a run's summary | 5,841 ledgers, 101 runs | Kept |
| `PROGRESS` | Every saved event, and a probe of each group | A node with a slow uplink stalled its groups for up to 63 s. No other single fault stalled one for over 15 s |
| `RENEWED`, `VERDICT`, in Java | Every event of the third load | Leases were lost [behind a stalled handshake](../bugs/stalled-key-exchange-delays-the-detour.md) |

**Not checked:** `BOUNDED`, the full size, `ORDER`'s deadline, the other promises of worker loops, C++ and Python, rot, reboots, clock jumps, drains, salvage, upgrades and the archive's files.
