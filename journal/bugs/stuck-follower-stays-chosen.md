# A follower that takes nothing stays chosen beside a slow spare

Status: fixed

**Found by** the simulator, once its random seeds had half-dead nodes. It has not been shown on real processes.

**How it showed.** Of five replicas, one couldn't send entries, and another got no large packets. One group committed nothing from then on, though its other three members were well.

**Cause.** A chosen follower is left alone in the middle of a range until it is late. The limit for that grows with what the last spare would take, and a slow node counts for a second. Lag is counted only up to a second, so the limit was never reached.

**Fix.** A follower that has been chosen for a second, and has taken nothing for four, is late whatever the limit.

**Cost.** If all followers take nothing for that long, the owner tries them in turn.

**Test.** `SickNodeScenarioTest.aChosenFollowerThatTakesNothingIsReplacedThoughAnotherIsSlow`.
