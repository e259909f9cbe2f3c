# A replaced drive came back with the capacity from before a resize

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** The node had 128M beside others of 300M. It filled up, and 500 of 500 puts got `FULL` in a buffer that was half empty.

**Cause.** Only the lost file knew its size. `cluster start` had the same fault.

**Fix.** `NodeCapacities` notes each node's size in `capacities.json`, beside the set-up, at each start of the node. `node resize` notes it too, and finds the place through the folder's `home.json`. A server accepts its new total as `--capacity`.

**Not chosen.** Copying the size of the server's other nodes fails with one drive, and with drives that differ.

**Cost.** Two more small files.

**Tests.** `ServerIT.aReplacedDriveGetsTheCapacityOfTheLastResize`.
