# Releases, suspects and quarantine

**Problem.** A released event went back to the head of its queue for ever: four workers that released 50 events of 3,200
finished 250 of the rest in 30 s. One deadly event took its batch of 32 to quarantine. And a broken worker that reconnected
counted as the three workers that quarantine asked for.

**Back-off.** Releases and expiries now count alike. The first costs nothing, since shutdowns and dead machines are routine. Then
the delay doubles from 50 ms to 30 s, less a share that the token decides, so that events which failed together part. The event
returns at the back of the queue: at the front, enough bad events would starve the others again. From the second failure on, a
filter gets it alone.

**Whose fault?** One deadly event among four restarting workers, and one healthy event with one broken worker, look the same:
new identities that never answer.

| Option | Why not |
|---|---|
| Name a worker by its host | Many workers share a host, and all those of a gateway seem to |
| Give a reconnecting worker its old identity | It depends on seeing the close first, and a farm of two never reaches three |
| Offer suspects only to sound workers | Offers are by node, so the other workers would poll for events that they can't have |
| Require a failure by a worker that has ever finished an event | A farm that breaks all at once would quarantine everything within a minute |
| Require one by a worker that has finished another since this event's first failed claim | Chosen |

Each replica remembers its last 256 such workers, and the owner logs its verdict with the claim, so replicas need not agree on
that list. Without the evidence an event still needs an end, and gets it after 160 more failures, about an hour.

**Result.** The four workers finish all 3,150 healthy events, with 384 releases. Of 640 events in batches of 32, only the deadly
one is quarantined. Four scenarios of `FailedClaimScenarioTest` failed before the change.

**Left.** A broken worker that is much faster than the sound ones can make many events suspects, and those are then claimed one
at a time. A worker that is broken for an hour with no sound one beside it does quarantine the events of a quiet buffer.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

A claim *fails* if it is released or its lease runs out. One that is given back untried doesn't.

| Failures | What follows |
|---|---|
| 1 | The event is offered again at once |
| 2 or more | It waits, and then joins the back of its queue. The wait doubles from 50 ms to 30 s. A filter gets it alone |
| `--quarantine-after`, 10 by default | Quarantine, if three workers failed on it. To show that the event is at fault, one of them must have held it alone, and have finished another event of the group since the first failure |
| Twice that | Quarantine, with fewer than three workers |
| Twice that, and at least 10 | Quarantine, if it alone fails: one of its workers has finished an event of any group, and no filter has failed on another since. So a lone worker is rid of a deadly event in a quiet buffer |
| 160 more, about an hour | Quarantine, even if none of its workers finishes anything |

An owner knows of finished events in its node's groups, and of failures anywhere in the cluster. A farm that breaks with just one event left looks the same as a deadly event, so that one is quarantined.

No event goes to quarantine before the hour while the farm seems broken. That takes three others in the node's groups that are still unfinished, and whose first claims failed.
Those claims must be newer than any that was finished there by their own workers, or by the one that has the last try. So any number of events may go that a sound farm has released.
But four that each kill a worker may wait the hour in a quiet buffer. And a farm that breaks when it already holds a run's last events may still have some of them quarantined.

From the second failure on, an event whose last lease ran out is a *suspect*: it may have killed its worker. If the verdict was merely late, its next lease is longer, up to 2 minutes.
A loop that holds a suspect passes over the others, and fills its slots with the events behind them.

Each claim names the last eight filters that failed on the event. Archivers' failures back off in the same way, without an end.
