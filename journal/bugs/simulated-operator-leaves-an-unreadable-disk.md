# The simulator's operator leaves a disk whose replica of a forked group can't be read

Status: fixed

**Found by** CI, as seed 128 at `c0366cf8`: "space doesn't come back".

**How it showed.** A group had given up a witness. One of its disks then rotted, so that its replica could not be read. The node kept that disk and stayed idle, for the rest of the trial.

**Cause.** The node kept its data safe: [what can't be read may be the only copy](untrusted-disk-is-emptied-unread.md), and the status asks for a dump and an empty folder. But the simulated operator followed that advice only for a disk that had lost both its manifests.

**Wrong guess.** That the new comparison of repeats held on to bytes. No node stored any.

**Fix.** The operator also empties a disk whose replica of such a group is unreadable. A disk that is kept for any other reason still fails the seed.

The tester who checked this change, a model, found it less strict than before: it excuses a node that might have rejoined by itself. That is now [an open bug](old-fork-keeps-a-rotten-disk-out.md), with a test of its own.
