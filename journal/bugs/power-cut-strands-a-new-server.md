# A power cut in a server's first start left it without nodes

Status: fixed

**Found by** the tester of power cuts, a model.

**How it showed.** `server.json` survived, and the nodes' folders on another volume didn't. The server took that for a drive that isn't mounted.

**Cause.** The folders weren't synced.

**Fix.** They are synced before the set-up is written.

**Tests.** `PowerCutTest.aServersFoldersAreSyncedBeforeTheSetUpThatNeedsThem`.
