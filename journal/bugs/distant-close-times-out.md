# A distant operator's close ended in doubt beside a near client's orders

Status: fixed

**Found by** `DistantOperatorScenarioTest.aLeaveOutAndACloseGetIn`, once other changes had dealt its seed anew.

**How it showed.** With a round trip of 0.6 s, `run close` took 4.5 s or more of its 5. It ended as `UNKNOWN` in 5 of 24 seeds on 0.16.0, and in 9 since. The run was closed all the same.

**Cause.** A close is sent again until every group has closed the run. The near client's orders voided each ticket, so every look cost a further round trip and a turn.

**Fix.** A close of a run that is no longer open changes nothing, so it is answered even if its ticket is void. All 24 seeds now end within 4.4 s.

**Test.** That one, which fails without the fix.
