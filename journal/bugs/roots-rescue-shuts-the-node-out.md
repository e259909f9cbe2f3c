# A data file that root has rescued is closed to its node

Status: fixed

**Found by** a developer, a model, by reading, and shown under the server's unit.

**How it showed.** A running node's folder was deleted, and root ran the logged command. The node then failed at every start with "permission denied". No data was lost.

**Cause.** The copy, and the folders that the command made, belonged to whoever ran it. Its tests ran the node as that same user.

**Fix.** They get the owner of the deleted file. A folder that is still there is left as it is.

**A second fault.** A rescue to another drive leaves a link. If the node couldn't follow that, as under `/home` or with the drive absent, it made an empty file in the link's place. It now refuses to start, and names the link.

**Tests.** `UnitsIT.whatRootRescuesOpensUnderTheUnit` and `DataFolderTest.aLinkToAFileOutOfReachIsNotReplacedByANewFile`.
