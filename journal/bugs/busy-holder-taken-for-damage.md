# An intact fragment is called `DAMAGED` while its holders' disks are busy

Status: fixed

**Found by** a tester of the fixes, a model, as a lead from reading the code. The simulator then showed it.

**How it showed.** An owner lacked a payload, and the disks of the two replicas that had it were behind with their reads. Its read got `DAMAGED`, and passed once they had caught up.

**Cause.** [The fix of 59](59-late-copies-called-damaged.md) calls a payload damaged after twelve fetches, and counted each as it was sent. But a holder with 32 MB of reads waiting answered as one that has nothing, and
a slower one's answer came after the fetch had timed out. Fetches that succeeded counted too, if a full owner could only cache what they brought.

**Fix.** Only twelve denials in a row count. A holder that can't read now says so (`WantPayloadsLater`). That, a timeout, or an answer with any payload starts the count again. The read then ends as `NO_MAJORITY`.

**Cost.** One more kind of message between nodes.

**Tests.** `CongestedHolderScenarioTest`.
