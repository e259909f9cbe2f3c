# An old writer's fragments enter a cluster that was formed anew

Status: fixed

**Found by** the tester of suspected bugs, a model.

**How it shows.** The gateway was restarted with the new cluster. A running writer got `SAVED` for 200 old fragments, and the new readout got 200 `CONFLICT`.

**Cause.** Only the gateway's connection was tied to a cluster, and the library made a new one.

**Fix.** Each dial sends `EV.CLUSTER`. A client, writer, worker or watch remembers its first answer, and gets `WRONG_CLUSTER` from any other cluster. A fragment that was in doubt ends in `UNKNOWN`.

**Test.** `LongLivedGatewayTest.anOldWriterPutsNothingIntoAClusterThatWasFormedAnew`.
