# Python's `close` lists each loss twice if a finalizer calls it while the gateway is slow

Status: fixed

**Found by** the connectors' tester, a model, before 0.16.0 was released.

**How it showed.** An object closed its writer in `__del__`, while the gateway was paused for 4 s. Of 100 fragments that got `CONFLICT`, `LostError` listed 200.

**Cause.** [An earlier fix](python-close-waits-for-a-finalizer.md) has `close` send the buffer itself when a collection waits and no outcome comes. Nothing says which thread collects, and here the writer's thread was healthy. Both senders then reported each loss. So they did if a thread that really was held up came free during the close.

**Fix.** Only one of them reports at a time. The closing thread keeps its outcomes to itself, and lets the writer's thread go on for as long as that settles fragments. Then it reports those that are left, and the writer's thread reports no more.

**Not taken.** Telling a healthy thread from one that is held up would miss the second case. A mark on each fragment that is set before its report would hide a loss if a finalizer stopped the thread between the two.

**Cost.** If the writer's thread is really held up and there are losses, `close` takes 2.5 s longer. The fragments are sent no later.

**Tests.** `WriterTest.test_a_finalizers_close_that_waits_for_the_gateway_lists_each_loss_once`, and `ClientTest.test_such_a_close_lists_the_losses` for a thread that stays held up.
