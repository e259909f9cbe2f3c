# A page that is frozen in a stall stretches the stall over the freeze

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** `evbuf web` was frozen 5 s into a stall of 15 s, and thawed 15 s after its end. The stall was listed as 29 s, and the headline said for a moment that a healthy cluster had stopped.

**Cause.** The poll that was under way at the freeze ended after the thaw, with its old answers or a timeout, and was taken for the present.

**Fix.** `Monitor` looks at its clock four times a second while it waits. After a step of 2 s it drops that poll and asks again. An answer is dated as it comes, so a freeze before its display stretches nothing either.

**Cost.** None found.

**Tests.** `BlameTest.whatWasAskedBeforeAFreezeIsNotTakenForThePresent` failed before. `MonitorTest.aFreezeBeforeItsDisplayDoesNotRedateAnAnswer` checks the date.
