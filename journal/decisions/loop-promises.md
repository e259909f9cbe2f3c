# One worker loop, and leases through faults

## The problem

The loop stood three times, and users' programs broke each copy. Keeps that waited for room were quarantined. A callback of 50 ms let one slot hold
3,461 claims. A deadly event took its neighbours along, and a native call that kept Python's lock was never finished. Of the 28 cases of
`WorkerScenariosTest`, 15 failed on the old loops: those four faults in all three languages, and three more in the libraries.

## Where the rules live

| Option | Why not |
|---|---|
| Mend all three | Replies on a connection come in order, so one waiting keep would still hold up every renewal |
| The gateway renews while the connection is open | A frozen worker would keep its events |
| The gateway runs Java's loop, and a renewal that is due goes out with the worker's next word | Chosen |

A library keeps its threads and its list of claims, which it hands to a new loop after a lost connection.

## The choices

| Question | Choice | Rejected |
|---|---|---|
| How much to hold | Three events a slot. Verdicts leave their beat if they are over half of that | Freeing a slot only at the answer: by reckoning, a handler of 250 ms would idle a third of the time |
| Suspects | One at a time a worker, beside ordinary events. Another is given back, and claims pause for a second | Emptying the loop first: one event that hangs would stop a whole worker. Holding the second back: it dies with the process all the same |
| Which events are suspects | Those whose last lease ran out, which each replica notes for itself | Released ones too: 1% of undecodable events would make a worker nearly serial |
| A stall | The gap between heartbeats sets the next leases | A long lease for all: a dead worker's events would wait for it |
| A stall in a large farm | The owner lengthens a suspect's lease after a late verdict | Leaving it to the loops: ten that haven't learnt yet would quarantine the event. Lengthening it at each expiry: a deadly event would take minutes longer |

**Left.** A suspect can still die of a deadly event that is no suspect yet, which each such event does twice. With 8 deadly events of 200 and one
process, no healthy one was quarantined. But one deadly one wasn't either after 330 s: no process that met it had [finished another of its group](releases-and-suspects.md).

## Rates

The libraries' example filters took 10,000 events of 40 fragments of 2 KB, from 0.5.0 and this loop in turn, after a run that warmed the JVMs. Three nodes of 2G on one
disk, the gateway and the filter shared four cores of a 32-core AMD EPYC virtual machine, whose load average was near 40.

| Events/s | 0.5.0 | Now |
|---|---|---|
| C++ | 2,093; 1,957; 2,541 | 3,091; 3,153; 2,730 |
| Python | 1,304; 1,273; 1,209 | 1,498; 1,387; 1,545 |
| C++, one fragment an event | 5,035; 3,972; 4,051 | 3,959; 4,769; 4,981 |
| Python, one fragment | 4,439; 3,772; 4,476 | 2,925; 4,103; 4,388 |
| Python, one fragment, one slot and an empty handler | 427; 301; 335 | **253; 293; 268** |

The gateway used 10 to 70% more CPU in most pairs. [Python's losses](../measurements/library-rates.md) were traced later.

The 780 to 970 events/s of an [earlier measurement](../measurements/single-parts.md) didn't come back with 0.5.0; that machine was busier. A profile showed no single cost: an event took about 0.4 ms of
the nodes, 0.2 of the gateway and 0.14 of the filter. But they took turns, with one claim under way at a time. A second now overlaps it once half the slots are free. In
`FarmModel` on 8 nodes, the new loop changed the requests a range from 51.4 to 52.1, and in a backlog from 64.1 to 64.3.

## Leases through faults

`LeaseScenarioTest` holds a renewed lease through twelve faults. At 25 seeds, five of them cost it.

| How it was lost | Now |
|---|---|
| An owner woke from a freeze with no successor, and ended leases before it had read or could get their renewals | After a lapse it waits as long again, up to 10 s. A handover that it gave up, or a stalled commit, is a lapse too |
| An owner that was cut off proposed an expiry, which was committed once the network was back | An entry from after the lease's end must commit first. A quiet group logs a tick for that |
| A new owner's grace was one lease, less than a redial may take | Twice the lease, and 3 s at least. At 1.5 s the test still failed. A flat 10 s would hold a dead worker's short leases too long |
| After a handover, a renewal waited up to 2.5 s for a turn to dial (`DialPacerTest`) | A named owner is dialled at once |
| A verdict that went unanswered for 5 s ended the renewals (`WorkerLoopTest`) | They go on while it is resent |

Which of these cost the three leases on 500 nodes is not known, and that run has not been repeated. A worker whose own machine is starved still loses its leases.
