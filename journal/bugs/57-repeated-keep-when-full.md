# 57. In a full buffer a repeated keep, and a stale one, got `FULL`

Status: fixed

**Found by** the events tester and the tester who kept a record of calls, both models.

**How it showed.** A keep with a result had won. Sent again in a full buffer it got `FULL`, and so did one with a stale token.

**Cause.** `ActionHandler` asked for room for every result before anything had looked at the token.

**Fix.** Without room, a keep whose token doesn't hold is proposed without its result and streams, and the log gives `OK`, `STALE_TOKEN` or `FINISHED`.
The owner doesn't answer from its own state, since it may have been deposed. Tokens only rise, so one that has been handed out and doesn't hold never will.

**Cost.** None while there is room.

**Test.** `ResultScenarioTest.aRepeatedKeepAndAStaleOneNeedNoRoom`.
