# A faulty worker or readout can still have a node's groups moved, or raise the busy signal

Status: open

Harm: stall

Meanwhile: Stop that program. Nothing is lost, and the groups return within ten minutes.

**Found by** the fixer of the guards, a model, as what the fix of an observer's complaints leaves.

**How it shows.** A program with a worker's or readout's credentials opens more links to a node than that has other clients, and complains on each that a neighbour can't be reached. The neighbour gives up its groups. By reading, a readout that says it is late also raises the busy signal for every run.

**Cause.** A link counts as a client, and no node can check a client's own way to another, or what it holds. An address can't stand for a client either, as one machine may run hundreds of workers.

**Not tried.** Counting only the complaints of links that have lately put or claimed something.

**Test.** `FaultyClientScenarioTest.norDoThoseOfOneWorkerOnManyLinks`, which is expected to fail. The false lateness has none.
