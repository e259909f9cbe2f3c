# A new owner never commits, because a follower that it needs is a spare

Status: fixed

**Found by** seed 21001760 at 9ffa9504. Seed 21001912 ended alike. Both pass there with the fix.

**How it showed.** A group of five had three live voters and an owner, and answered nothing for the two minutes that the seed waited. No data was lost.

**Cause.** An owner starts with all followers chosen, and its ticks choose anew only after its first commit. But a lost link chose at once.
That made a live follower a spare, in favour of one that then stayed away. A spare gets only committed entries, so the first never committed.
The spare still answered heartbeats, so the owner never stepped down.

**Fix.** Every choice goes through one method, which waits for the first commit.

**Test.** `FollowerChoiceTest.aLinkThatIsLostDuringATakeOverKeepsTheFirstEntryFromNobody`.
