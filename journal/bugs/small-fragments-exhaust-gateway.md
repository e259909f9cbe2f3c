# Small fragments put a gateway into back-to-back full collections

Status: fixed

**Found by** the clients tester, a model.

**How it showed.** Eight readouts pipelined batches of 4,096 fragments of 16 bytes. The gateway's heap filled up. It collected instead of serving, so a healthy cluster's puts ended in `UNKNOWN` and
`NO_MAJORITY`, and other connections waited for seconds. With fragments of 2 KB it refused what it couldn't hold.

**Cause.** The budget counted a command's words, but not what the client holds for each fragment until its answer. Pipelined actions on claims were undercounted in the same way.

| Bytes for each | Held | Held while the run is looked up | Counted before | Counted now |
|---|---|---|---|---|
| Fragment of 1 byte in `EV.MPUT` | 239 | 440 | 99 | 451 |
| `EV.PUT` of 1 byte | 589 | 768 | 426 | 778 |
| `EV.DELETE` | 1,036 | 897 | 396 | 1,036 |

**Fix.** `CommandReader` counts both as it reads. A command's limit of 16 MiB is worked out as before.

**Cost.** A gateway holds fewer unanswered fragments before it answers `FULL OVERLOADED`: 14% fewer of 2 KB, and a quarter as many of 16 bytes.
Connections that together pipeline over 140,000 actions, or 190,000 single puts, reach the point where some are closed. Before, the heap was full by then or soon after.

**Later,** a delete whose run is looked up had grown to 1,269 bytes, and the test failed now and then. It is now counted as 1,276, so that point comes at about 114,000 actions.

**Test.** `CountedMemoryTest` compares the count with the live heap.
