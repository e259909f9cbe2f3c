# 50. A node that couldn't start a thread stopped serving, and never exited

Status: fixed

**Found** by the field tester, a model.

**How it showed.** A node's user was at its limit of tasks for five seconds, while the node dialled a peer by name. It logged that it stops, and then held its port and folder for good.

**Cause.** The failed lookup stopped the node, and stopping began by starting a thread.

**Fix.** The thread that stops a node is started with it. It also stops the node if an event loop has ended. It doesn't wait on Netty's future for the loops' end, which is
completed on yet another new thread. The process exits with 1, which the systemd unit restarts.

**A wrong guess.** The first test threw outside the node's guard, so it cost only a link, and the node rightly went on.

**Cost.** One idle thread.

**Tests.** `NodeTest.aNodeStopsThoughItCanStartNoThread` and `aNodeThatLosesItsLoopStops`.
