# A read gets `DAMAGED` while a peer has the good copy in its log

Status: fixed

**Found by** the simulator, on `5c8a8f5e`, at seed 9000810.

**How it showed.** A group got an owner again after reboots. A scan whose deadline came just then got `DAMAGED`, though the other voter was up and had the payload. Nothing was lost.

**Cause.** A replica says `DAMAGED` once its peers have denied a payload twelve times on end. A peer looks only in its applied state. This one had the fragment in an entry that it didn't yet know to be committed,
so it denied it for as long as the group had no owner, and the count still stood when reads began.

**Fix.** A peer that has unapplied entries, and doesn't know of a wanted fragment, answers "later". That is no denial.

**Cost.** None.

**Tests.** `UnappliedCopyScenarioTest`.
