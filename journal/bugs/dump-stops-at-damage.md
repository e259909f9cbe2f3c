# One flipped bit drops a whole group from a dump

Status: fixed

**Found by** the storage tester, a model.

**How it showed.** A bit flipped in the head of a put that was never saved. The dump had none of the group's 3,000 saved events.

**Cause.** A dump read the disk as a start does, which must stop at any damage. So a damaged chunk of the index cost its group too, and damage in the log all that followed.

**Fix.** A rescue notes damage and goes on. In the log it searches the damaged stretch for intact records, and resumes at the next intact header. It leaves out a damaged chunk, and takes any runs that were in it from the map.

After damage an entry is applied only if it follows its group's last in index and has the same term. Otherwise a hidden entry might have replaced that one, and a delete that never committed would drop an event.
The other entries give only their fragments and keeps, as unconfirmed.

**Cost.** Such a dump may hold events that had been deleted. It still exits with 1, and releases nothing. [A damaged manifest](damaged-manifest-hides-a-disk.md) is another bug.

**Tests.** `RescueScenarioTest`.
