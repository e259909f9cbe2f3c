# A repair that waits for room

**Problem.** Four racks are 84% full, and one is lost. The others would need 112%. All its replicas get new nodes at once, and what those lack counts as used.
So they [refuse new events](../bugs/11-loss-in-a-full-buffer.md) until the copies fit.

**Outcome.** Not solved. The trial is `ce01c411`, with `LostRackScenarioTest`, and was taken back.

## The trial

Holding back a learner's fetches can't help: it gets every new entry, and so grows to its full size as the buffer turns over. The controller must hold back whole replicas.

A node took a lost replica while it was under 87.5% with those on their way, or would stay under 95%. A node that refused events already took one at a time,
since a lasting backlog would otherwise leave [two copies for good](full-buffer.md#earlier-repairs-and-retries).

| In the simulator | With the trial |
|---|---|
| The trigger obeys the signal | No put is refused, and all copies are made. This wasn't run without the trial |
| The buffer stays full (`FullRepairScenarioTest`) | Passes, as before |
| The trigger ignores the signal, and the farm keeps pace | Fails, on four nodes and on eight |
| Bug 11's test, where a replica is 7% of a node | Fails. With a first limit of 90% the nodes stopped at 96.5%, and still refused. The failure at 87.5% wasn't traced |

## Why it failed

With the limit at 90%, the repair stopped as it should, with two more replicas on each node and a fill of 94%. But within 100 further events the fullest rose to 99%, while its payload fell by 1.5%.
It had risen by 2% before the repair too. That is probably garbage, which counts as room only from 30% of a segment.

A wrong guess was that a lone worker's order caused it. Finishing the oldest event first fails too.

One pair of runs on real processes showed nothing. On shared cores the farm was slower than the trigger, and both refused nearly a fifth of the puts.

## To try next

Collect thin garbage whenever the signal is up, and not only at rest. Then repeat the trial.
