# The logged rescue of a deleted file had no room on a default server

Status: fixed

Harm: loss

**Found by** the tester of the operator's tools, a model, before 0.18.0's release. 0.17.0 has it too.

**How it showed.** A server takes 90% of its drive, and a deleted file keeps its room while it is open. So the logged copy failed with "No space left". The log went on "Either way, then end that process", which lost all 300 saved fragments.

**Fix.** If the drive lacks the room, the logged command copies to a folder on another drive, which the operator names, and links the file there. The log says to end the process only once each copy is whole.

**Rejected.** Moving the file in pieces, and freeing each behind it, needs no other drive. But if it is cut short, the data lies in two files, and a second try overwrites the saved part with zeros.

**Test.** `DeletedDataExceptionTest.onAFullDriveItUsesAnotherAndNeedsItsName`. The tester's case, given such a folder, brings back 300 of 300.
