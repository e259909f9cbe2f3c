# Salvage drops copies that a running node can't read just then

Status: open

**Found by** the repair tester, a model. [The search for holders](salvage-drops-what-a-running-node-holds.md) missed this case.

**How it shows.** Two of five replicas survive. One has the newest log, and the other the payloads of 1,000 events. A part of that one's disk fails its reads during the salvage, and works again after it.
The command lists the payloads as `LACKING`, waits a few seconds for the holder, and succeeds. Fewer than 200 fragments are left. With a holder that is only slow, all are.

**Cause,** from reading. `SalvageSearch.supply` leaves out copies that have failed a read, so the heir takes the holder for exhausted. The holder then discards its replica. The heir's own damaged copies are kept, since the error may pass.

**Not done.** No fix was tried, for lack of time. The holder would have to say that it has damaged copies, and the command to wait or refuse.

**Test.** `SalvageSearchScenarioTest.aCopyThatItsHolderCannotReadJustNowIsKept`, expected to fail.
