# Far-apart event numbers

**Problem.** With numbers 400 apart, a range of 128 numbers held one event, so each fragment was a message. Thirty two-core nodes left
794,000 puts unsaved, at 4.4 ms of CPU an event. With ranges 400 times as wide they were lossless at 1.8 ms.

A run's placement never changes, which is why clients route without asking. So the width can't adapt during a run. It is the usual
number of events times the run's spacing, which is given, or taken from the last long run.

## Measuring the spacing

| Estimate | Why not |
|---|---|
| Highest less lowest, over the count | One stray number or one jump spoils it |
| Events in each occupied range | It is 1 for any spacing above the width |
| The median gap | It is 0.69 of the mean for a random trigger, and 1 for bunch trains |
| **The median of means of 16 gaps, among a group's last 256 events** | Chosen |

The gaps are between a group's ordinals. A group gets the same share of the events as of the numbers, so those gaps average the spacing
whether ranges are too narrow or too wide. The controller keeps a geometric mean, weighted by events. In the tests it is within a tenth,
at widths from 1 to 10^12.

"Long" is 20,000 events, and the status complains from 16 times off. Both are guesses. The second rests on
[widths of 8 and 512](range-width-and-linger.md) having been tolerable.

## On one machine

These are single runs, with three nodes and their clients on three cores of a busy machine. The workload is `sparse-30` cut down to
600 events a second, 40 readouts and 20 s.

| Numbers apart | Told | Server CPU, ms an event | Put p99, ms |
|---|---|---|---|
| 400 | no | 2.76 | 134 |
| 400 | yes | 2.07 | 58 |
| 1,666,667, from a date in nanoseconds | yes | 1.82 | 125 |

A wrong width doesn't raise the busy signal by itself, since a slow run loses nothing by it. The overload and the full node that it
causes do. A trigger that obeyed the signal sent 40 x 1 KB for 12 s, where the cluster saved some 4,000 events a second:

| Ranges | At 8,000 a second: events, refused puts | At 16,000: refused puts |
|---|---|---|
| Right | 50,866, none | 220,083 |
| 400 times too narrow | 40,019, none | 52,035 |
| All events in one | 52,382, none | 232,960 |

Four times the capacity is beyond the signal at any width.

## Disk format 4

A width in nanoseconds needs 64 bits. Checkpoints are incremental and log entries travel as they are, so old and new records lie side by
side for good, and the superblock's version can't say how to read one. A changed record is written after a byte that its former form never
began with, and the former form is read through a constructor.

A run's record grew from 45 to 62 bytes. A map at format 3's limit then fitted a segment only without the chunk's other items, so it now gets a
chunk of its own. The limit rose from 3 to 3.75 MiB, which is 63,000 runs where it was 70,000.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A run that is given neither a spacing nor a width takes the spacing seen in the last run with as many subdetectors and 20,000 events.
`run open` says so. If a run is off by 16 times, the [status](../../docs/monitoring.md) names the value for the next one. A wrong spacing costs capacity, never data.
