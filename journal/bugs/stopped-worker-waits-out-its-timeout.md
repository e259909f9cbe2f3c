# A stopped C++ or Python worker waits out its whole timeout

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** A filter was stopped while events flowed, with no fault. Now and then `wait` returned only after the library's timeout, 30 s by default. Nothing was lost.

**Cause.** It lay in the gateway's loop, and not in the libraries. A claim that arrives after the stop is given back and forgotten at once. The loop looked whether it had ended whenever it forgot a claim,
but the give-back was unanswered then, and the answer woke nothing. So too for a claim that the gateway couldn't hand on. And the loop of a closed connection with verdicts under way never ended, and stayed in the gateway's memory.

**Fix.** A stopping `SlotScheduler` also looks after each answer to a verdict.

**Cost.** None while a loop runs.

**Test.** `RemoteLoopTest.aStoppedLoopEndsOnceItHasGivenBackAClaimThatWasOnItsWay`.
