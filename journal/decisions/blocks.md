# Blocks, manifests and shipping

A luminosity block could not be accounted for. A late event still changed a finished span's count, nothing listed the events that never came, and each file mixed three blocks.
The options below were weighed by argument. Only the chosen ones were built, and their CPU cost is unmeasured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a block end? | At a multiple of the run's block size | Where its close says. Most events are deleted and archived before the close, so groups would have to remember each one's streams, and archivers to wait |
| How does a close travel? | As one rising number in the run's record | As an order to each group, which would leave a stopped group open for good |
| When does a group count an event? | As it goes, which frees room. Held events are counted when asked | As it begins, which needs room in a full buffer and work on the put path |
| How long does a ledger last? | At first, until newer ones needed its bytes. [That failed](../bugs/ledgers-go-before-their-manifests.md), and it is now two hours | Until its run retires, which an archiver may miss. Putting that off would keep the run's finished numbers too |
| Who knows a block's files? | Notes in the archive's folder, durable before the deletes | The cluster, which would store a file's name in every group |
| When is a file shipped? | From its draft, before the deletes | By the background mover, when the events would be on one disk only |

The price of the first choice: blocks that are cut by time need the time or the block's number in the event number's high bits.
