# Marks through a gateway were off by one, or were never answered

Status: fixed

**Found by** the fixer of marks, a model, while checking [their counts](resent-mark-counts-too-few.md) on a real cluster. A tester of the fixes, a model, found it too. No release has it.

**How it showed.** Four connections marked spans of 60 events at once. Of 1,200 marks, 5 said 59 or 61, and 12 ended in `UNKNOWN`.
The tester saw put-backs on a closed run get another connection's `OK`, and garbled frames fail a worker's delete.

**Cause.** [The fix for late orders](late-order-through-a-gateway.md) composed the requester's answer with a task on the client's loop. If the loop was quicker,
the future ended on the gateway's thread, which then sent the order and so touched the loop's state. Replies probably went to the wrong calls.

**Fix.** `Orders.stillWaitsMs` ends in the loop's task itself. Afterwards 1,200 of 1,200 marks said 60, over six kills of a node.

**Test.** `RelayedOrderTest.nothingIsLeftToTheRequestersThreadIfTheLoopOvertakesIt`.
