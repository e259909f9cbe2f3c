# Root left an earlier archive's marker if the new folder was reached by a link

Status: fixed

Harm: loss

**Found by** the archive's tester, a model, with real mounts.

**How it showed.** A new volume at `/data` had the link `kept -> kept-2027`, and root marked `/data/kept`. With the volume absent, the earlier `/data/kept` passed, and the next mount hid 300 events.

**Cause.** `Predecessors` looked beneath the real path only.

**Fix.** It also follows the given path while it takes away the volumes that hold that path's links.

**Cost.** A user other than root must confirm the marking if such a link lies on a volume.

**Test.** `MarkingTest.alsoIfTheNewFolderIsReachedByALink`.
