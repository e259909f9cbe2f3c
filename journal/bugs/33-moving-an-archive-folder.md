# 33. Moving an archive folder to another disk destroys kept events

Status: limit

**Found by** the archive tester, a model.

**How it showed.** The manual said that any folder may be moved away at any time. `mv` of a run's folder to another file system, under a running archiver, lost 231 of 12,000 kept events.

**Cause.** Across file systems `mv` copies a folder and then removes it whole. A file that the archiver adds after its folder was listed is removed without being copied. The buffer has deleted its events by then.

**What was tried.** The archiver could keep a hard link to each file, and put back a file that vanished without having been copied. A trial with two such links: one file was copied and removed, the other
was read, as a checksum or an indexer would, and removed. Their link counts and all their times were the same. So the archiver would have to put back every file that vanishes, and no disk could ever be
emptied, or none. The links would also have to lie outside `--out`, which may itself be the folder that is moved.

**Why no archiver can survive it.** The copy changes nothing on the source's file system but access times, which any reader changes and `noatime` hides. So "copied, then removed" and "removed" look the same to the archiver,
as do "being copied" and "left alone". The removal takes any subfolder too, so new folders for new files don't help. Only the one who moves can know which files were copied.

**Checked again** by the libraries' fixer, a model, who looked for a rule that errs towards repeats. Each fails:

- Putting back only what vanished together with its folder: the copy may have begun at any earlier time, so that is every file. No `mv` or `rm -r` of a run would then free anything. With a limit of age or a closed run, a slow `mv` loses files as before.
- Watching for opens with inotify, which does see a copy: it also sees a checksum, and misses a mover on another machine.
- Folders that can't be emptied: root ignores the mode, and for others it also stops the safe move.

And none helps when `--out` itself is moved, and the archiver ends between the copy and the removal. No process is left then, and no place that the removal spares.

**The proof.** An archiver must at some time delete an event whose only file is under `--out`, or the buffer fills. Let `mv` list that folder before the file appears, and be paused until the archiver
has deleted the event and ended. Up to then the archiver has seen just what it sees beside a program that only reads, so it acts the same. Then `mv` removes the file, and no part of evbuf is running there.

**What changed.** The manual's sentence was false, and is gone. It first gave a shell loop that moved file by file, but `mv` doesn't sync its copy, so a power cut could lose a file.
`evbuf archive --move-to` now copies, syncs, compares and removes each file. It never removes a copy, as that may by then be another mover's only one.
Before it removes a file, it renames it and looks whether the copy is still there: the two folders may be one, by a link or a second mount.

An archiver with a mover was killed eight times, and its target was then unmounted for 5 s. All 284,409 fragments arrived.

**Tests.** In `MovingFilesTest`, `aFileThatComesBetweenTheCopyAndTheRemovalIsMovedToo` has the order of steps in which `mv` loses a file. It replaces a test that ran `cp` and `rm -r` itself, which no change could have made pass.
