# Many leave-outs wait in a full buffer, and hold up their run's changes

Status: fixed

**Found by** the tester of the membership fixes, a model. It was the price of [an earlier fix](run-control-wedges-a-full-buffer.md).

**How it showed.** Half-built events filled three small nodes with 32 groups each, and `--full-after` was an hour. Leaving 1,020 subdetectors out, which would have freed them, ended in `UNKNOWN`.
So did a `run change` after it. A put to a new run got `NO_MAJORITY`, not `FULL`. After a close, none of 183 claims had a `left_out`, though `run show` listed them. The last two had been seen once, and happen every time.

**Cause.** Every replica stored 20 bytes for each subdetector, so an owner delayed leave-outs until its replicas had room. Later changes shared the config's revision, and new runs waited behind it,
so their owner had "not heard of" them. A close could not wait, and went into the log without the leave-outs.

**Fix.** Leave-outs never wait.

- They are packed: 1,020 neighbours take 6 bytes, and 1,024 scattered ones about 700.
- A group that has no room even for that, or has 16 KB of them, logs the config without them. Its owner reads them in the map, marks the events that they complete, and lists them in claims.
- The log then names the map's version. A later owner with an older map learns of no run, and hands out no such event with gaps, until it has the newer one.
- Only a new run's config still waits. Its puts get `FULL`, and a change to it is confirmed by logging the map's version.
- While a node is at its reserves the controller still refuses what adds to the map, but lets 64 bytes pass for each run.

**Rejected.** Packing alone moves the wait to a few dozen runs. A revision for the settings alone leaves the order that frees the buffer waiting. Room for the stated limits would be gigabytes.

**Cost.** Disk format 7. An event whose leave-outs are in the map is ready up to 50 ms later, and takes one more entry; until then a left-out subdetector's fragment still gets in.
Such a run returns to the log only with its next change. A put-back that takes a run beyond 64 bytes now waits too while a node is at its reserves.

**Tests.** `ManyLeaveOutsScenarioTest`, `RunsInAFullBufferScenarioTest` and `LeftOutsTest`. The simulator's seeds scale the 16 KB down, and so meet it under faults.
