# The status ignored stages, streams, holds and shares

Status: fixed

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** A stage without a worker read as a hung or slow farm. A hold and a stream without an archiver went unnamed. A held archive stage got the advice to start an archiver, and a run at its share to add nodes. The countdown ignored the share.

**Cause.** The findings came from rates and waits of the whole cluster.

**Fix.** Owners report each stage's backlog, its last claim and the streams of its oldest event. `StageFindings` and `Countdown` go by those.

**Cost.** A claim stores one more time in memory, and a report has about 30 bytes more for each stage in use.

**Tests.** `LiveStagesTest`.
