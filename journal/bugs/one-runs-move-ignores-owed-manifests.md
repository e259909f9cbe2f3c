# `--move-only` on one run's folder ignores the manifests that it is owed

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** It exited with 0, though a block had no manifest and no archiver ran.

**Cause.** It looked for notes in the folder that it was given. They lie in the archive's root.

**Fix.** For a run's or a stream's folder, it looks there for that run's notes.

**Test.** `ManifestTest.aRunsOrStreamsFolderOwesItsRunsManifests`.
