# Range width and linger

A node's cost goes by messages. Width and linger both make them fewer, and both make puts wait. These are single 10 s runs
of `steady` at 3,000 events/s on the busy machine, where a run's tail says as much about the neighbours as about the setting.

| Width | Linger, ms | Server CPU, ms per event | Client CPU | Put p50 / p99, ms | Load average |
|---|---|---|---|---|---|
| 8 | 2 to 10, by round trip | 1.23 | 1.06 | 19 / 51 | 32 |
| **64** | **2 to 10, by round trip** | 1.10 | 0.86 | 31 / 114 | 51 |
| 512 | 2 to 10, by round trip | 1.00 | 0.82 | 60 / 199 | 18 |
| 64 | 2 | 1.17 | 1.05 | 25 / 63 | 32 |
| 64 | 10 | 1.15 | 0.94 | 21 / 55 | 34 |

Width 512 saves a tenth of the CPU and had the longest waits on the calmest machine: a range is then 42 MB for one group.
Width 8 costs a tenth more here, and with 400 readouts it would leave one fragment to a message. 64 stays.

On quiet machines the linger showed more. At 7,000 events/s a fixed 2 ms cost 0.72 ms an event and fell 19,000 events behind.
With 8 ms, two runs kept up at 0.53 and 0.56 ms, and a third fell behind at 0.69 (the three differed in other settings too).
At 1,000 events/s, 8 ms would be all the time that a put may take. So the linger follows the smoothed round trip of puts. At 1,000
events/s that measured the same as a fixed 2 ms (p99 7.3 against 7.5 ms).

A linger that follows the put rate was not built: a caller that sends 64 puts and awaits them looks fast, and would be slowed
fourfold. The round trip can at most double a wait.

Later the controller came to choose the width. With 400 readouts on 20 two-core nodes, the bare pipeline used 1.13 cores in a burst at 64,
1.06 at 128, and 1.10 with twice the wait at 256. So clusters of 16 nodes or more get 128. That threshold, and the cap of 32,768
fragments a range, are guesses. Since 0.13.0 the threshold is [12 nodes](../measurements/server-speed-0.13.md#trials).

## How the Java client sends puts, as of 0.12.0

`connect` returns at once and dials on first use. Call `prepare(run)` before the first burst, so that no put waits for a connection.
It dials eight nodes at a time, and each gets the whole deadline. `close` ends calls in progress as their deadlines would, so wait for them first.

A put goes at once if the client is idle. Otherwise puts *linger* for 3 ms, or until there are 256 KB, and go as one message a group.
On a slow cluster the linger grows to 12 ms, and a small batch may wait 48 ms for the rest of its range. The linger ends at set times of day,
so readouts whose clocks agree share the nodes' syncs. Each node has its own queue, so a dead one delays only its share.

Puts keep [a writer's promises](../../clients/README.md#the-writer). To ride out an outage, set a longer deadline. A result is `stopped()` if its group
had no owner for 3 s. `slowPuts()` says [where the time went](../../docs/monitoring.md#slow-puts) of the client's ten slowest messages since the last call, and `trace()` that of any slow or unsaved put.
A program that puts for others, as the gateway does, uses `relay()`, and gives each put its readout's name.

A retry of a saved fragment needs no room. So if a queue is full, or a batch is unanswered at 60% of its deadline, the client asks the
owner to compare keys, lengths and hashes. `putIfSaved` is that call, for a program that has no room for the value itself. Since 0.17.0 it [proves only the repeat of a large put in doubt](fingerprints.md#the-design).
It also asks before it repeats a put of 256 KiB or more that ended `UNKNOWN`, since on a slow link that may have been saved late.
While a node [sheds events](../../docs/architecture.md#overload), the client asks ever sooner, down to 10% of the deadline.
