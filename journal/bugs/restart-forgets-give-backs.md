# A gateway's restart fails events that were claimed ahead

Status: fixed

**Found by** the libraries' tester, a model.

**How it shows.** In three restarts beside busy handlers, 5 to 20 events waited out their leases and got a failure.

**Cause.** C++ and Python forgot a claim as they queued its give-back, and the next dial cleared that queue.

**Fix.** A give-back is a verdict like any other, and is held until it is answered. Only the callback is left out.

**Test.** `NextLoopTest.anEventWithoutASlotIsGivenBackUntilALoopAnswers`.
