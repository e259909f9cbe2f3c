# Brakes that let go, and a load that is the node's own

**Problem.** A node counted its senders' delays as its own load, and its answers lengthened those delays. So it [shed for good](../bugs/node-idles-while-it-sheds.md), [starved the farm for one slow link](../bugs/slow-readout-starves-the-farm.md), and [kept the signal up](../bugs/gone-client-keeps-the-signal-up.md) or [never raised it](../bugs/slow-link-raises-no-signal.md).

**Decision.** Two facts are measured, and nothing else sets a brake.

| Fact | Measured by | Ends | Allows |
|---|---|---|---|
| The node is *saturated* | Most bytes of a sample queued in its sockets, queue or log | 0.6 s and a commit after the last such sample | A lower rate, backlogs in the shares of credit, and senders' waits in the load |
| Puts are *late* | Any put has taken a fifth of its deadline | 0.25 s, a commit and that put's transit after the last | The busy signal |

Holding back and shedding need both. Neither can saturate a node, so they can't last by themselves.

## Whose time is a put's transit?

A saturated node's puts spend most of their time before they are read, so the time inside the node won't do. Transit is the node's own as far as it has been behind with reading without a break (`ReadLag`), or as far as its peers' payloads are late too. The rest is the link's.

| Option, rejected by reasoning | Why |
|---|---|
| Never count a sender's wait | Credit keeps a node's own queue under 0.6 s, and a quick node's under 0.1 s. Workers would never yield wholly |
| Count it while the link lacked credit | Only the client knows that, so clients of 0.17.0 couldn't tell |
| The least transit of all readouts | A lone slow readout is then the node's load again |
| Keep the signal up while a node sheds | Shedding needs the signal, so each would hold the other |

## What went

- The signal's second threshold, a twentieth of the deadline. The last put of a backlog has waited longest, so one threshold already holds until that is through.
- The mean of whole waits beside the load, and the signal's own measure of commits.
- "Has held back" as a reason to limit events, and "has shed" as a proof that a trigger ignores the signal.
- The claims' own limit of 300 ms.

One constant is new: a sample counts as at least an eighth of the rate. One stall had divided it by about twenty. Lowering it only by two samples in a row was tried first, and followed a robbed node too slowly for `IntakeTest`.

## Each change's gain

Three nodes and their load shared four cores of a crowded host, with files in memory. Each figure is one run. "Before" is `379d49bc`.

| Change | Load | Before | After |
|---|---|---|---|
| The node's rules alone, with a client of 0.17.0 | One client, 240,000 small puts a second, and nodes starved for 8 s: the last unsaved put, after that | Never | 0 s, with 883,000 refused |
| The client's lists alone, with nodes of 0.17.0 | The same | Never | 4.9 s, with 1,356,000 refused |
| Both | The same | Never | 0 s, with 469,000 refused |
| Both | 1.5 million resends after an outage | 1,187,936 still refused after a minute | Saved within 20 s |
| A put's time is split | A farm beside a slow readout | 46 events/s | 1,332 and 1,321 |
| The signal by late puts | An obedient trigger on a slow link | 2,406 refused | None, in five runs |
| The same | The signal after a hasty client has gone | Up for good | Down |
| A long deadline waits | An outage of 20 s | 17,134 shed | None |

The last four rows had all changes, and are put down to one by reasoning. The bound on a stall's sample and the shares of credit have only unit tests.

**Stalls.** At 4 MB/s, freezing the nodes, the client or all for 1.5 and 3 s lost no put, before or after. At half of what slow disks can save, 3 s left up to 519 puts in doubt in three freezes of six, and in none of two before. One of those also had 1,356 refused, probably by the client's margin for a late send.

**Not gained.** `small --scale 0.15` was not `ok` in three runs, with 0 to 1.1 million puts refused. Before, it was `ok` in one of two, and refused none. The host's speed varied too much to tell whether that is this change. Side by side on the same cores, and both overloaded, this commit and its parent had 1.55 and 1.49 million refused. [A dead node's groups](../bugs/dead-nodes-groups-split-unevenly.md) still split as they did.

In `OverloadModel` at twice the capacity, eight seeds saved 566 to 699 events a second whole, beside 642 to 707. Three had up to 0.35% of their puts in doubt, beside one with 0.06%. The cause was not traced.
