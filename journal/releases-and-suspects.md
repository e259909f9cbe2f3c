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
