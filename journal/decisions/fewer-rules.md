# Fewer constants, and a check on each count of bytes

**Problem.** The server's named numbers had risen from 422 in 0.9.1 to 604 in 0.17.0. The aim was under 500, by deleting rules.
**That aim was missed: 558 are left.** Inlining a number, or moving it to another type or module, was ruled out.

    grep -rhE 'static final (int|long|double|float|short|byte) ' server/src/main --include=*.java | wc -l

## What went

Only five of the 46 were rules or markers that nothing needs. The others were second definitions of one rule, so behaviour changed little.

| Change | Fewer | Behaviour |
|---|--:|---|
| One timer for asking again (`Cadence`): 50 ms where a put or read waits, 100 ms otherwise, and large questions with the pings | 12 | Two checks go from 200 to 100 ms |
| Plans, saves, invitations and questions for the map follow the controller's beats | 6 | Invitations go every second, not every two |
| One time after which a link's state counts, one for which its fault is remembered, one wait for a living peer, one formula of patience | 7 | The same |
| One definition each of the busy level, a stop, a late copy's age, a crowded node, the filters told apart and an edit's records | 7 | Heirs and shut-out nodes share the edit's 256 records |
| One definition each of a word of events, a scan's step, the wait at a stop and a pause of the process | 4 | The same |
| One time for a quiet peer, one window for clients' calls and complaints, one `RecentPeak` | 3 | A quiet source is passed over at 300 ms, not 400. A complaint lasts 2 s, not 1.5 |
| Expiries and second reads take the store's sizes | 2 | Up to 2,048 expiries in an entry, not 512. Second reads take 1 MiB, not 2 |
| **Deleted:** a cap on an edit's commands, beside that on its bytes; two markers; a cap on warnings of damage; a timer on the search for damaged copies | 5 | Damage is logged as its count doubles. A search waits for its slot to change |

Only the simulator judged these. None was timed on real processes.

**Taken back.** Two merges changed the outcome of a test, and showed no gain but the count. With the gap of a search as the wait for a map's edit, a returning node
got five of its eight groups in a quarter of the list, where `BalanceScenarioTest` allows four. That is probably chance. With a fetch's size as the scrub's step, two tests of `ForgedValueTest` failed on their tiny store.
A third was undone on reading: an untrusted node that asks every 100 ms makes the controller plan as often as it can.

**A wrong guess.** Loans, weights, rests and the workers' debt were expected to have left constants behind. Every constant had a use.

## What stays

| Packages | Left | What they are, and why they stay |
|---|--:|---|
| `events` | 127 | Stored layouts, estimates of heap, rules of applying such as back-off and quarantine, and bounds on a turn. Layouts and rules are frozen with their level |
| `store`, `node`, `support` | 95 | The file's format, its reserves, the JVM's sizes and the handling of failing disks |
| `admission`, `scheduler`, `capacity`, `session` | 65 | Flow control, which only real processes can judge |
| `controller`, `cluster` | 84 | Bounds on searches and edits, the gossip's beats, and handovers |
| `raft`, `replica` | 58 | Elections, rollbacks, rounds and grants. Most guard safety, or [showed a gain](../measurements/flow-rules.md) |
| `rulings`, `fitness` | 47 | Forecasts and verdicts on speed, which need separate machines to judge |
| `peer`, `request`, `maintenance`, `metrics` | 82 | Probes of links, the routing of claims, and the pace of repair |

About twenty are only other names for a number, or sums of two. Removing those would have been inlining.
Getting under 500 takes the loss of whole mechanisms. The candidates are the rules that [the model left unproved](../measurements/flow-rules.md), such as a follower's fading lateness and its preferred order,
and the readers of old formats. The first need runs on machines, and the second a release that rewrites every file.

## Invariants

Admission got seven checks in 0.17.0. Eleven more now cover the other counts. Each is a comparison or a short sum, and stops the node.

| Count | What must hold |
|---|---|
| A replica's payloads | Stored and lacking bytes add up to those of its runs. Lost and damaged ones are among the lacking, and with none lacking the digest is 0 |
| A run's payloads | Filling and kept bytes are within them, and a run without events has none |
| Room | The ledger's total is the sum of its accounts. A grant only shrinks. No more results end than were booked |
| Rulings | The count of spans is the sum over the slots, and a slot's checkpoint fits what was set aside for it |
| The controller | The bytes of recent edits and of unclosed writers are 0 just when there are none. Those of runs' summaries are added up anew as their number doubles |

`MiscountTest` plants 17 slips, and each must stop the node by its own invariant. Only admission's check at a node's close has none.
Several checks are one-sided: admission's and that of results catch bytes given back twice, but not bytes that are never given back.

## Large classes

`PeerTable`, `OwnerState` and `RequestDispatcher` have 396, 311 and 319 lines, after the splits of 0.17.0, and were left as they are. `PeerTable` still has two jobs: what peers have said, and the packets for them.
