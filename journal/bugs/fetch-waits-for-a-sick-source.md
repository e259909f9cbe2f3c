# A read fails while its owner waits for a half-dead member's copy

Status: fixed

**Found by** the simulator, seed 8041598 on 9e758a8b.

**How it showed.** A scan with a deadline of 1.5 s got `NO_MAJORITY`, though healthy members had the payload. Nothing was lost, and no answer was wrong.

**Cause.** An owner asks one voter at a time for a payload that it lacks, and gives each a second. It did so even where it had long known that the voter gets nothing, or can't answer.

**Fix.** While a sound voter is left, such a source gets 50 ms before the next is asked. Its late answer is still taken.

**Not taken.** Never asking it: after rot, it may have the last copy.

**Cost.** If only a sick voter has the payload, it is asked up to ten times a second, and was about once.

**Tests.** `BesideASickNodeScenarioTest.aReadDoesNotWaitForTheSickMembersCopy`. Not shown on real processes.
