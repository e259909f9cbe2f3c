# A power cut emptied new credentials

Status: fixed

**Found by** the tester of power cuts, a model.

**How it showed.** On XFS, a cut 15 s after `evbuf credentials` left all 13 files empty, and no node started.

**Cause.** The files were renamed into place with no sync. Set-up files, the dump's receipt and the page's history had their own code for this, which synced the file but not its name.

**Fix.** `DurableFiles` writes them all. It syncs the draft, renames it, and syncs the folder and those above it.

**Cost.** A few syncs for each file.

**Tests.** `PowerCutTest.everyFileOfNewCredentialsIsSyncedAndSoAreTheirFolders`.
