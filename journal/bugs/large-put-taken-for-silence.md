# A put that needs over 2 s of a slow link is cut off again and again

Status: fixed

**Found by** the links' tester, a model. It is older than [the pacing of puts](put-backlog-on-a-slow-link.md).

**How it showed.** Shape a gateway's uplink to 10 Mbit/s, give it `--timeout 30s`, and put one fragment of 4 MiB, which needs 3.5 s. The link carries 36 MB, and the answer is `UNKNOWN`:
the healthy owner "doesn't answer". A fragment of 1 MiB is saved at once. With the default timeout, four writers of 4 MiB that offered half of 20 Mbit/s saved nothing in 70 s.
On nine nodes behind 100 Mbit/s, after a cut of 10 s, eight such writers saved a tenth of what the link carried, in one run.

**Cause.** There were two, one behind the other:

- `NodeConnection.sweep` hangs up after 2 s in which no byte arrived, and its ping waits behind the put. The limit doubles, but the new link's greeting is answered, which resets it. [The same was fixed for replies](giant-over-a-slow-link.md).
- With that mended, the four writers still saved only 8 MB for 59 MB on the link. Their puts shared it, and were saved after their deadlines. Each repeat carried its value again, and was as late.

**Fix.** While more of a frame keeps arriving, a node sends its client a sign of life every 100 ms (`Link.Listener.onFrameProgress`). That frame existed already, so the protocol is the same.
A frozen node or a path that drops bytes sends none, and no limit on silence has changed: a node that froze in mid-put was given up after 2.04 s. A sign names no cluster, so it doesn't take back a node's `WRONG_CLUSTER`.

The client remembers puts of 256 KiB or more that ended `UNKNOWN` (`DoubtedPuts`), and has the owner compare a repeat before it sends the value.
It asks twice, 100 ms apart, as the first question may arrive just behind the value. The one put now takes 3.7 s and 4 MB, and the four writers save 42 MB for 43.

**Not taken.** Bytes that leave could end a silence. But sockets and proxies hold megabytes, so the last seconds of a put would still be silent, and a frozen node's kernel takes bytes too.
Large puts could go to one node at a time. But one slow path would then hold up the puts to every other node.

**Cost.** A look at the clock for each read that ends within a frame, which did not show on a fast link. The repeat of a large put that wasn't saved waits for 100 ms and two round trips more.
On a detour the signs come from the node that forwards, so a silence behind it counts only from when that stops reading.

**A cost that stays.** A node still [closes a link](../../server/README.md#what-one-client-can-cost-a-node) whose frame takes 30 s, so 4 MiB need 1.2 Mbit/s.
It allows only 2 s while other large frames wait for room, which takes 13 clients that each send it 4 MiB at once.

**Tests.** `SlowUplinkTest`, with a real node, replaces the test that was expected to fail, whose fake node can't show a fix in the node.
Also `SlowLinkTest.signsOfLifeKeepTheLinkOfAPutThatIsStillLeaving`, its two `aLargePut` tests, and `SeedCheckTest.aSignOfLifeDoesNotTakeBackASeedsRefusal`.
