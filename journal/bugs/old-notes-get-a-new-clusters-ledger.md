# A new cluster's ledger makes an old cluster's files complete

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** A cluster was formed anew in mid-block, and took the same run again. An archiver in the old folder wrote a `complete` manifest over the old cluster's files.

**Cause.** A file's note named its run only by number.

**Fix.** A note names its cluster and lineage. Files of another origin get a manifest of their own, without a ledger. Notes of earlier versions have no origin, and count as the present cluster's, so that an upgrade in mid-block keeps its manifests.

**Test.** `ManifestTest.aLedgerVouchesForNoFileOfAnotherClusterOrLineage` and `aNoteFromBeforeOriginsIsStillRead`.
