# The status misses unsaved puts while the controller is down

Status: fixed

**Found by** a model, from the code.

**How it showed.** While the controller was down, puts that were refused for good didn't lead the sentence. Once it was back, they all counted as failed in the last 7 s.

**Cause.** The status took them from what the runs' summaries had just gained, and only the controller keeps those.

**Fix.** A client tells the same counts to any node that it has a link to (`RefusalNotices`), and the status adds up what the nodes were told. The summaries no longer feed it.

**Not taken.** The nodes' own counts miss what a client refuses by itself, as for a closed run, and count a refusal that another node then made good.

**No bug.** This file also listed the fragments that a writer holds for a stopped group. Those have not failed, and count as soon as the writer gives them up. The status names the stopped group meanwhile.

**A first version** sent an unanswered notice to another node. The tester of the fix paused the first, and the status counted 200 puts for 100. Now each notice goes once, to the node that was heard last.

**Cost.** One more small message a second from a client whose puts fail. As with the controller's owner before, a node's last 7 s of notices die with it. The run's summary has them all.

**Tests.** `LostPutsTest.theyAreALossWhileTheControllerIsDownToo`, and `PutEndingTest.aNoticeThatGetsNoAnswerIsNotCountedByASecondNode`.
