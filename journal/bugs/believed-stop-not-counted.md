# A lost majority's dead time may go uncounted

Status: fixed

**Found by** `RunControlTest.aLostMajorityRaisesTheBusySignalUntilItIsBack`, which failed once on a busy machine.

**How it showed.** `evbuf busy` had said `stopped`, and the run's summary had no time stopped.

**Cause,** as read in the code. A lone node counts dead time only once a client has told it that it believes the signal. The client did so at its next turn through the nodes, and the command had exited by then. The slow restart of 0.6.0 had hidden that.

**Fix.** The client tells the node before it tells its caller.

**Tests.** `BelievedStopTest`.
