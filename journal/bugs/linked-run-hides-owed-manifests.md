# `--move-only` misses an owed manifest behind a link, or in an archive below its folder

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** With `--out` at a link to a run, or at the folder above the archives, it exited with 0 though a block had no manifest yet.

**Cause.** It looked for the blocks' notes by the folder's name.

**Fix.** `OwedManifests` looks above and below every folder that the mover searches, and compares where folders lead.

**Cost.** One more listing at the end.

**Tests.** `ManifestTest.soDoALinkToItAndAFolderAboveItsArchive`.
