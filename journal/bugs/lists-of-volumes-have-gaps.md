# An archiver writes beneath a volume that its lists have missed

Status: fixed

**Found by** the testers of the rescue tools and of public reports, both models.

**How it showed.** With the volume absent, all kept events were deleted as archived, and their files lay beneath the mount point. Any of these did it:

- The volume's line in fstab was commented out. A volume of fstab had never got into the lists.
- The packaged service had written to it, and then a shell, or the reverse. Each had its own home and `/var/tmp`.
- A list was edited and left without a last line break, so the next entry spoilt two.

**Cause.** What said that a volume was due lay elsewhere than on it.

**Fix.** [Every archive has a marker](../decisions/absent-volumes.md#every-folder-has-a-marker), and the lists are gone. The decision has the cost.

**Tests.** `VolumesTest.aStartNeedsNoListToMissAVolume` and `nothingElseThatIsMountedThereDoes`.
