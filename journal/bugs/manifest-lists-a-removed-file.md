# A manifest lists a file that the archiver has removed

Status: fixed

**Found by** the tester of shipping, a model.

**How it showed.** After one failed or slow sync, one of a manifest's two files didn't exist.

**Cause.** A file was removed if its note failed, though the note might have appeared already.

**Fix.** A file stays once its note may have appeared. Keeping it at every failure would pile up repeats while notes can't be written.

**Test.** In `ManifestTest`: `aFileStaysOnceItsNoteHasAppeared` and `filesWhoseNotesCannotBeWrittenDoNotPileUp`.
