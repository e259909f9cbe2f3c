# The repeat of a large put in doubt is never sent if its comparisons use up the deadline

Status: fixed

**Found by** a tester of the links' fixes, a model. It came with [the comparison of repeats](large-put-taken-for-silence.md), and was never released.

**How it showed.** A put of 256 KiB is lost in a cut, and ends `UNKNOWN`. Other writers then keep the gateway's uplink of 10 Mbit/s busy, so that a round trip takes over 2 s of the default 4.
The repeats got `FULL` nine times, for 35 s, while 52 of 53 new puts were saved. Before that fix the first repeat was saved.
With `--timeout 100ms` on a fast link, all 372 repeats got `NO_MAJORITY` from a healthy group, while all 188 new puts were saved. That breaks `RETRY`.

**Cause.** A repeat waited for two comparisons, 100 ms apart, within its own deadline. If no time was left for the value, it was remembered as doubted again, and the next repeat began anew.

**Wrong guess.** That the first put was lost once the client had closed its link. The kernel still delivered it after the cut, so the test had to go on dropping that link's packets.

**Fix.** `DoubtedPuts` remembers how many comparisons are still due, so an answered one isn't asked again by the next repeat.

**Cost.** If a deadline falls between the two, they may be less than 100 ms apart, and a value that was about to commit may then travel twice.

**Tests.** `SlowLinkTest.aLargePutInDoubtIsSavedThoughNoOneDeadlineHasTimeForBothComparisons`.
