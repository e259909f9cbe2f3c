# Quarantine can't tell a farm that breaks on its last events from events that kill it

Status: limit

**Found by** a tester of suspected bugs, a model.

**How it shows.** A farm broke on a run's last two events, and one or both were quarantined within a minute. Of four deadly events with `--quarantine-after 3`, some had killed 13 workers each after 90 s, and were still offered.

**Why no fix exists.** Take a buffer with only *n* events left. In one world the farm broke just as it reached them. In the other the farm is sound, and those *n* are deadly. In both, every worker has finished all earlier events, and fails on each of these at every try. So the cluster gets the same calls at the same times, and must do the same in both. Whenever it quarantines, that is wrong in the first world. For as long as it doesn't, that is wrong in the second.

Only an event that is known to be healthy could tell them apart. A finished one may not be offered again (`FINAL`), and evbuf can't make one up, as it doesn't know the filter's format.

**The choice.** The events pass for deadly if a worker finished another after it had failed on them, unless [three new ones have failed since](older-handlers-prove-a-broken-farm.md). Otherwise the farm passes for broken, and they go to quarantine only after about an hour. As soon as a new event arrives, it decides the matter. Neither error loses data: a quarantined event is archived whole, and can be replayed. `evbuf run keep` sends a deadly event to the archivers at once.

**Tests.** `QuarantineDoubtTest` plays the calls that both worlds share, on each side of that line.
