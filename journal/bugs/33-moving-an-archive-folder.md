# 33. Moving an archive folder to another disk destroys kept events

Status: open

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

**What changed.** The manual's sentence was false, and is gone. It now has a loop that moves file by file, which is safe since a file is complete when it appears and never changes.

**Tests.** `MovingFilesTest.theManualsLoopMovesEveryFile` runs that loop to another file system while files are being added. `aFolderMayBeMovedWhileItIsFilled` shows the loss, and is expected to fail.
