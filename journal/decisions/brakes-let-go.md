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
