# In a run with blocks, an archiver can't write what it holds once its cluster is down or replaced

Status: fixed

**Found by** the connectors' tester, a model. It was new in 0.15.0.

**How it showed.** After a forming anew, an archiver that had the only copies of 200 events wrote none. So did one that got SIGTERM while all nodes were dead.

**Cause.** A file's note names the cluster that its events came from, and the archiver asked a node for that as it wrote the file.

**Fix.** It notes the origin as it takes each event, from the map that its client goes by. Events of two origins get files of their own.

**Cost.** None found.

**Tests.** The archive's `NewClusterTest.anEventOfABlockThatIsInHandIsStillWritten`.
