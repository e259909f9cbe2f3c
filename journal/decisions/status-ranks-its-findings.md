# The status ranks its findings, and judges each stage by its own rates

A trial of 0.16.0's page in a browser found ten faults, and two more with readouts' names. Most had two causes.
One sentence picked three findings, and told of a hold or a shrinking backlog only if nothing else was wrong.
And nodes counted only the whole farm's events, so a dead second stage read as "the farm is too slow".

## The list

Each finding is now a line with a severity, its advice and a command. A hold and a shrinking backlog are *notes*,
which change no state. The order is still that of `Findings.of`, a cause before its effect. Sorting by severity
would put "the busy signal is up" above the share or the dead node that raised it. `sentence` and `findings` stay
in the JSON, for programs.

## Rates by stage

| Option | |
|---|---|
| The whole farm's rates, less what other findings explain | As it was. It needed a case for each mixture of stages, types and runs |
| The monitor compares its samples | Not built. A single `evbuf status` would have to wait, and [differences of reports were too noisy before](status-rates.md) |
| **Owners count what enters and leaves each stage, by the second** | Chosen. Two increments an event, and from 50 bytes in a report for each stage that is in use |

Workers take the oldest events of any run, so one run's queue may grow only because another's drains. Runs are
therefore judged together, by the stage's name, unless one is held, failing or left unclaimed.
Below level 15 the farm's counts stand in if only one stage is in use. Otherwise the status says that a stage has a
backlog, and gives no rates.

What readouts hold is the sum that the intake already keeps, so a report costs nothing more with more readouts.

## On real processes

Three or seven nodes on four shared cores, one run each.

| Trial | The status |
|---|---|
| 40 events/s, and after 20 s a worker that does 60 | From 6 s on, "gone in about 38 s". 24 s later it said 12 s |
| The second stage's worker dies with its claims | Names that stage after 4 s |
| That stage does 60 of 100 events/s | Says so, with those figures, after 5 s |
| Nodes of 0.17.0 and 0.18.0, before and after `finalize` | The commands of both releases agree on the backlog |

## What was wrong at first

- A run's first two seconds read as "no worker finishes events", since the counts lag the queue. That rule now needs an input that has lasted.
- With one of three nodes dead, the countdown still counted three copies, and was a third too short.
- An overload read as "refused for lack of space" at 12% fill. Fragments that are shed before they are sent had never been counted as shed.

## Smaller changes

- **A healthy worker blamed after a kill.** A claim's answer can die with its owner, and the lease then runs out unseen. Such a claim is now overdue only once it has been renewed. A worker that hangs across a failover is thus named only at its next claim.
- **"About 4 h", then "11 min".** A countdown waits until the growth has not doubled within a second.
- **Former names.** Every name was compared with every other. One pass in the order of time now matches newcomers to silent readouts. A newcomer counts once it has sent two events, where it took a second of puts.
- **"It doesn't answer".** A client said that of any owner at which a call timed out, even one that answered its pings.

Left: [a readout's row while its puts wait](../bugs/readout-is-ok-while-its-puts-wait.md), and [a worker's name after a checkpoint](../bugs/checkpoint-drops-a-workers-name.md).
