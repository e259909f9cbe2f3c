# Ending a run or block at an event

## The problem

A close acted at once. In a trial of 0.16.0, a readout that was 0.5 s late lost 411 fragments, so run control had to ask every readout before it closed.

## The design

An *ending* is a last event and a wait, in the run's settings. Groups learn it as they learn any change, and shut out later events by the rule that already shuts out a closed block. The controller times the wait, and then gives itself the ordinary close.

| Question | Chosen | Rejected without being built, and why |
|---|---|---|
| When the close comes | After the whole wait | Once no earlier event is filling: the late readout may be the only one of an event that hasn't begun, and numbers have gaps |
| Who times it | The controller's owner, in memory | The client: a run control that dies would leave the run open. A deadline in the map: clocks would have to agree. Each group: they would close at different times, and the map wouldn't know |
| A full or stopped cluster | The wait stands still while the busy signal is up | Running on: it would shut out just the fragments that were told to come again. |
| A repeat with another event | Refused | Raising it: readouts have dropped what was refused for good |
| A closed run | Forgets its last event | Keeping it: closed runs share their settings, and take a byte or two each |

## The checks

Half of the simulator's closes of runs and blocks are now endings. Its checker caught each of three planted bugs:

| Bug | Seed | Complaint |
|---|--:|---|
| A later event is let in | 10 | was saved in a closed run or block |
| The last event is shut out | 23 | got `RUN_CLOSED` too soon |
| The close doesn't wait | 2 | nothing explains `BLOCK_CLOSED` |

It also caught a half-finished version, which marked a run's later events `BLOCK_CLOSED`. Seeds 0 to 39 pass. The audit gives no endings.

A first use from the manual found two losses that the checker allows. A repeat's wait counted from the first order, and the wait ran on while only the run's own share held its readouts back. Now each order gets its whole wait, and the run's signal stops the clock too. `EndingScenarioTest` has both.

## On real processes

Three nodes, a gateway, two C++ readouts and a filter shared four cores of a busy host. The trigger went from one run to the next without a pause, and one subdetector came 0.5 s late. The order followed the last trigger at once, with a wait of 3 s. Each line is one run.

| Event | Events/s | Order | Events | Incomplete | Lost fragments |
|---|--:|---|--:|--:|--:|
| 40 x 2 KB | 1,000 | Plain close | 8,000 | 475 | 487 |
| 3 x 100 B | 10,000 | Plain close | 80,000 | 4,922 | 4,922 |
| 40 x 2 KB | 600; 1,000; 1,400; 1,800 | Ending | 38,400 | 0 | 0 |
| 40 x 2 KB | 2,600; 3,400 | Ending | 36,000 | 0 | 0 |
| 3 x 100 B | 10,000 | Ending | 80,000 | 0 | 0 |
| 4 x 300 KB | 100 | Ending | 800 | 0 | 0 |

At 2,600 and 3,400 the cluster was saturated, and a readout fell a further 0.9 and 1.3 s behind. The order took 19 to 142 ms, and the close came at most 0.14 s after the wait.
[Names and labels](names-and-labels.md#times) has its time in each language.

## Keeping the last event

0.17.0 dropped an ending at its close, so [a ledger listed the unused numbers as missing](../bugs/closed-block-forgets-its-last-event.md). This was the first change behind a gate, at level 15.

| Where a closed block's last event could stay | Verdict |
|---|---|
| In the run's record, all of them | A run may end thousands of blocks, and each edit carries the whole record to every group |
| There, the newest 64 only | A final ledger would change once its ending made way |
| In the groups, from the ending's own config | A group may skip that revision, as after a short wait or an outage |
| **The newest 64 in the record, from which each group takes them into the block's tally** | Chosen. A tally lasts as long as its ledger must, and one group's word is enough |

Events after the last one may have begun before the order, so a ledger can't just end there. Their number can't be had from the lists, which overflow. So each tally also keeps how many numbers follow its highest event, and the ledger ends at the later of the two. That is 16 bytes more for a tally. One that began below level 15 doesn't know its highest event, so its block keeps the old ledger.

**Two wrong guesses.** The run's last event first applied to every block from there on. But an order may name an event of a block that is final already, so it now goes only to its own block, as that closes. And the ledger first got a field `unused`, until a reading of 0.17.0's Python showed that it raises on any field that it doesn't know. The field `events` now gives the shorter span.

With the groups' gate taken out, `GoldenStatesTest` fails on level 14's recorded entries, as do two of `UnusedNumbersTest`. `LayoutLockTest` caught a codec that the first version had added at level 14.
