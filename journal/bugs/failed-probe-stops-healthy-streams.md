# An archiver whose disk is full as one stream hangs stays stopped after room is made

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** One stream's volume hung while the archive's own was full. After room was made, none of a healthy stream's 100 events was archived.

**Cause.** The archiver tried its own disk once, when the file hung, and went by that result for as long as it did.

**Fix.** It tries that disk again once a second, for as long as that fails.

**What failed.** At first it tried a good disk every second too. The tester of this fix, a model, read that a disk which is merely slow then never counted as working.

**Test.** `BatchWriterTest.theyGoOnOnceTheFoldersOwnDiskHasRoomAgain`, and the one after it.
