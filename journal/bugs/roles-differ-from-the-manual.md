# A worker may not count a run, and seven calls outside a role are answered

Status: fixed

**Found by** the tester of outside tools, a model.

**How it shows.** A worker's `EV.LEDGER` and `run show` got `DENIED`. A worker's gateway took a readout's `EV.WRITER`, a readout's gateway answered `EV.WORK`, and an observer's take-back of an unclaimed event was answered.

**Cause.** A run's ledger was judged as a span's, and `run show` also asks for the salvage's gaps. The gateway left its own role to the nodes, which never hear of some commands.

**Fix.** The gateway checks both roles. A worker may count a run, and list the gaps that qualify that count. The client checks a take-back's role before it looks for the claim.

**Test.** `AccessTest`.
