# Quarantine takes a broken farm's last events, and spares four deadly ones for an hour

Status: open

Harm: wrong answer

Meanwhile: quarantined events are archived whole, so replay them. `evbuf run keep` sends a deadly event to the archivers.

**Found by** a tester of suspected bugs, a model.

**How it shows.** A farm broke on a run's last two events, and one or both were quarantined within a minute. Of four deadly events with `--quarantine-after 3`, some had killed 13 workers each after 90 s, and were still offered.

**Cause.** `FirstFailures` takes three new failures for a broken farm, and fewer for deadly events. With no healthy event left to try, the cluster gets the same calls in both cases.

**Tried.** Only what [the last fix](older-handlers-prove-a-broken-farm.md) lists. Moving the threshold trades one error for the other. Telling them apart needs new evidence, such as an event that is known to be healthy.

**Tests.** Both of `QuarantineDoubtTest` are expected to fail.
