# The status doesn't name a worker that fails under a tenth of the claims

Status: open

Harm: misleading

Meanwhile: `evbuf run oldest` lists the claims and their workers.

**Found by** the tester of the status page, a model, on 0.13.0.

**How it showed.** A worker that claimed 6 events/s and finished none went unnamed for 70 s.

**Cause.** The search asks every group, so it runs only while many claims fail.

**Not tried.** Names in the nodes' reports would be exact.

**Tests.** `OpenStatusBugsTest`.
