# A starved benchmark calls finished events unfinished

Status: fixed

**Found by** a tester of 0.9.1, a model, whose starved run reported 71 unfinished events. Its records were not kept, so that run itself can't be traced.

**What didn't show it.** `main.json` on one core, and at twice its rate on two: 2 million refused puts each, and no violation. A load that was frozen for 25 s: its replies waited in its sockets.
A load at 20,000 events/s on two cores with a heap of 600M never reached its report.

**What did.** Two shares on three nodes of 256M. The nodes were frozen for 3 s, so that the clients hung up on verdicts under way. One share was then frozen for 70 s, while the other went on deleting.
The report had 43 events unfinished or unarchived, of 165,000. The run's ledger had all 165,000 deleted or archived, and the frozen share had counted exactly 43 rejected actions.

**Cause.** No loss. Each verdict had taken effect and lost its reply. By its repeat the default retry window had shrunk to 15 s, so it got `FINISHED`, as promised. The checker took only `OK` for a finish.

**Fix.** A delete or keep also counts if it got `FINISHED`. That can't hide a vanished event, since another rule allows `FINISHED` only 15 s after a delete was sent.
A verdict that is still in doubt when the load ends stays a violation, in words of its own. The same records now have no unfinished event.

**Test.** `CheckerTest.Drain`: `aDeleteThatIsRepeatedAfterTheRetryWindowHasFinishedItsEvent` and the three after it.
