# A claim of a chosen event ignores its trigger types

Status: fixed

**Found by** a tester, a model, before types were released.

**How it showed.** `EV.CLAIM RUN 7 EVENT 2 TYPE physics` gave an event of the type `calib`, and so did Java's call. And `TYPE calib TYPE physics`, written as in `EV.OPEN`, took only `physics`.

**Cause.** The request for one event had no field for types. The gateway let a keyword's last value win.

**Fix.** The owner checks the type, as it does the stage. The gateway joins the lists.

**Test.** `TriggerTypesTest.aChosenEventIsClaimedOnlyIfItHasAChosenType` and `CommandsTest.typesAreChosenAsTheyAreDeclaredWithAKeywordEach`.
