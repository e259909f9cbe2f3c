# A damaged `capacities.json` and one absent drive stop a whole server

Status: fixed

**Found by** the tester of the operator's tools, a model.

**How it showed.** A resized server whose `--capacity` named the new total exited with 1, and its healthy node never started.

**Cause.** The check of that option needed the absent node's size from the note.

**Fix.** The option is checked only while all nodes' files are there. A damaged note is reported and counts as empty, and each node's start writes its part again.

**Test.** `ServerIT.aDamagedNoteOfCapacitiesAndAnAbsentDriveStopNoOtherNode`.
