# Checking the promises of 0.5.0

Late copies, admission, the worker loop and the busy signal all changed in this version. So the promises were listed afresh from the requirements
and the manual, compared with the audit's rules, and checked with new seeds. No run lost or changed a fragment, gave an event to two workers
or accepted a stale token. The machine had 32 shared cores and a load average of 20 to 110.

## What checks what

| Promise | Checked by |
|---|---|
| `DURABLE`, `WRITE_ONCE`, `RETRY`, `REFUSAL`, `READ`, `CLOSED`, `COMPLETE`, `ONE_CLAIM`, `FENCING`, `LEASE`, `FINAL`, `KEPT`, `PROGRESS`, `BOUNDED`, a whole run's `LEDGER` | The audit, through Java and the gateway at once |
| Java's worker loop, and a power cut | The benchmark. The audit has neither |
| Python's writer and loop, gathered actions, a keep's result and streams, give-back, take-back, samples, claims of one event, a span's ledger, and no refusal while a trigger obeys `FULL` | A throwaway script, as the audit makes none of these calls |
| The busy signal's bound of 2.5 times the rate, a summary's exact counts, when the last copy is made, back-off times, the C++ library, roles, and what [the audit leaves out](../../testing/README.md#the-audit) | Nothing here |

## Runs

| Commit | Seed | `testing/audit/run` with | Faults | Puts saved | Result |
|---|---|---|--:|--:|---|
| `2e7160e` | 71001 | `--soak --nodes 5 --seconds 1500` | 165 | 741,733 | Passed |
| | 71002, 71006 | Five nodes, one destroyed in a burst, a backlog or a full buffer | 13 | 331,637 | Passed |
| | 71003, 71007 | `--replicas 5`: two destroyed, and the basic faults | 28 | 227,344 | Passed |
| | 71004, 71008, 71009 | The basic faults on three nodes, and the remaining kinds | 30 | 1,886,628 | Passed |
| | 71005 | `--nodes 4 --overload --capacity 512M --seconds 200 --faults PAUSE,KILL_ALL,KILL_ONE,WIPE,ISOLATE,DESTROY_IN_BURST,KILL_GATEWAY` | 14 | 115,372 | **Failed** |
| `fe911b2` | 71005, 71011 | The same | 33 | 354,465 | Passed |
| | 71012, 71014 | `--replicas 5`: overloaded; late witnesses and rollbacks | 12 | 144,767 | Passed |
| | 71013 | Partitions, lag, rollbacks and a destroyed node | 18 | 147,994 | Passed |
| `9e033c5` | 72001 to 72004 | 150 s each: the basic faults, destroyed nodes, two of five replicas destroyed, overload | 43 | 393,865 | Passed |

- **The simulator** passed 16,000 seeds from 71,000,000 at `2e7160e`, and 1,500 from 72,000,000 at `9e033c5`.
- **The script** passed with three and five replicas at `2e7160e`, and three at `9e033c5`: 115,560 events through 34 kills, freezes and destroyed folders.
- **The benchmark's** `faults`, `majority`, `full` and `main`, scaled down, had no violation at `2e7160e` with seed 71020.

## Findings

**A read by token ended in `FULL`** (seed 71005). Its token was stale, which an owner checks before its memory, so the read probably
spent its whole deadline waiting for the workers' share. A valid token would have waited likewise, while its lease ran. Since `fe911b2` such a read
uses the share up but doesn't wait, and `ClaimedReadTest` fails without that. It was one call in over 1,000, so the audit's later passes prove little.
The price is unmeasured: the share's debt stops at 16 MB, so a farm that claims without fragments and reads afterwards is held back less.

**`faults` at half scale was not lossless.** A put waited 3.5 s, against a limit of 2 s, when a node froze 6 s after another's restart, at a load average near 90.
Two diagnostic runs gave 1.6 s at about 100 and 1.8 s at 33. At `fe911b2`, at a load under 23, two gave 0.19 and 0.25 s. Both the load and the counting
of late votes (`98ee78c`) had changed, so the cause isn't isolated.
