# A stock Redis client's late mark or take-back acted again after it had been repeated

Status: fixed

**Found by** the tester of suspected bugs, a model.

**How it showed.** A proxy held redis-py's order past its timeout, and the operator repeated it by another way. The late take-back then ended a newer claim, and the late mark closed newer events.

**Cause.** [The check of a bare order](../decisions/age-of-a-bare-order.md) was the controller's, and so covered only settings.

**Fix.** Each group's owner makes the same check of marks and take-backs. The tester's other three cases are [a limit](bare-order-has-no-age.md).

**Cost.** Some [sound ones are refused once](sound-bare-orders-are-refused.md).

**Tests.** `LateOrdersTest.aBareMarkThatWasGivenUpAndRepeatedSparesNewerEvents` and `soDoesABareTakeBackTheNextClaim`.
