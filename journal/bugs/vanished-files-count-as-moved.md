# A mover takes a file that has vanished for moved

Status: fixed

**Found by** the tester of the connectors, a model.

**How it showed.** `--move-only` exited with 0 and left files, when their volume was unmounted in mid-pass, or when a second mover had renamed one and then failed.

**Cause.** `Mover.wasTakenByAnother` took absence for proof.

**Fix.** That rule is gone. A pass that has missed a file lists the folder again, and succeeds only if the file is nowhere and no place is out of sight.

**Test.** `ShipperTest.aFileThatVanishesInMidPassIsNotTakenForMoved`.
