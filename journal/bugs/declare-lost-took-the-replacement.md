# `declare-lost ADDRESS` took the empty replacement, not the dead disk

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** After a power cut a node started on an empty folder. The command was refused with "stop it". Once that was done it exited 0, shut the replacement out, and ended no wait.

**Cause.** An address meant its newest identity. The status gave an id only while the newer one was heard.

**Fix.** An address means its oldest identity that is still looked for. The status gives ids whenever an address has several.

**A second case,** from the tester of that fix, a model: the same order, repeated while the replacement was being restarted, took that too. An address that has a lost identity now means no other, and the refusal gives the id.
Once the old identity has left the map without being declared lost, the address has only one, and means that.

**Tests.** `NodeCommandsTest.anAddressThatIsDeclaredLostMeansTheDiskThatWasReplaced`.
