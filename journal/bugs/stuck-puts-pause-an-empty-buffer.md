# A few puts that were resent to a stopped group paused the trigger on an empty buffer

Status: fixed

**Found by** the tester of the operator's tools, a model. It came with [the fix for stalls](stalls-outrun-the-signal.md), and was never released.

**How it showed.** Two of seven nodes died and stopped one group, whose stand-in took over. A writer resent four fragments. Its run's signal was then up 90% of the time, with at most 3% of the share used.

**Cause.** A client gave the wait of its oldest put as its lag, so the nodes took all of a gateway's traffic for held. And as they measure a pace against the readout's progress, the saved puts counted while no time did.

**Fix.** A client's lag is now how long its puts have waited while none was saved. That alone would keep a signal up once it had risen, as a paused trigger saves nothing. So if its oldest put is for a group that has let a put time out, and may be a resend, the client also says how many bytes wait. A node then believes no longer a lag than it takes to gather those.

**What failed.** At first the bytes bounded every lag. But a gateway holds only one batch of each writer, so a stall of 3 s again got hundreds of puts refused. A tester of the fix, a model, showed that.

**Cost.** The answer has one more number. What writers hold behind a gateway is no longer guessed once a stall has outlasted the puts' deadline, and nor is a stall of only some groups. Both are now part of [an open bug](lagging-readout-outruns-the-signal.md).

**Tests.** `StuckPutsScenarioTest`, whose two cases fail without the fix, and `SignalsLeadScenarioTest.andForWhatAWriterHoldsBehindItsStalledPut`.
