# The status called a farm too slow beside the finding that its workers fail

Status: fixed

**Found by** a model, as a lead. It was repeated on the tests' model of a cluster, and not on real nodes.

**How it showed.** One stage's workers failed on every event. As soon as an event of any other stage had waited 2 s, the status also said that the farm was too slow, and advised more workers.

**Cause.** The farm was either not judged at all, or judged on all events. So the failing stage's events counted in its backlog, its oldest wait and its input.

**Fix.** The farm is judged on the events of the other stages only. Its rates can't be split by stage, so it isn't called too slow while some stage's workers fail or are absent. A real backlog elsewhere is told with its own count.

**Test.** `FailingStageTest`.
