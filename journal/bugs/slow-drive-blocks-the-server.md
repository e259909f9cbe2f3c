# One hung drive keeps a server from restarting its other drives' nodes

Status: fixed

**Found by** the tester of the operator's tools, a model. It was new in 0.14.0.

**How it showed.** A healthy drive's node was killed, and was not back after 60 s.

**Cause.** `Supervisor.start` read the node's drive under the lock that all starts, and the stop, share.

**Fix.** `NodeStarter.prepare` reads the drive first. Only the process's start is under the lock.

**Test.** `ServerIT.aDriveThatHangsKeepsNoOtherDrivesNodeFromItsRestart`.
