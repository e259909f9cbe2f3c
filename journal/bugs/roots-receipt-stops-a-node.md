# After root's `dump --release` the node wouldn't start, and `inspect` said INTACT

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** With a umask of 027 the node exited with "dumped: permission denied".

**Cause.** The receipt belonged to root, and a node that couldn't read it gave up. Root's `node resize` left such a `capacity` note too.

**Fix.** Both files go to the owner of the data file. A receipt that can't be read releases nothing, which is safe, so the node warns and starts.

**Tests.** `DataFolderCommandsTest.aReceiptThatCannotBeReadStopsNoNode` and, as root, `whatRootLeavesForANodeToReadBelongsToTheNodesUser`.
