# A readout's backlog on a slow link never drains

Status: fixed

**Found by** the clients' tester, a model.

**How it showed.** Four writers used half of a 20 Mbit/s link, which was cut once for 20 s. Soon after its return no put got `SAVED` any more. The link stayed full, and the gateway grew past 700 MiB.

**Cause.** Only a node's credit limited what a client sent. That is up to 24 MiB, or 10 s of this link, and a batch gave it back after a second while its bytes were still queued.
So each batch was answered after its deadline, and its resend joined the same queue.

**Fix.** `SendWindow` sends no batch while 2 MiB wait behind the socket's own buffer, or 64 KiB once bytes have waited there for 200 ms (`LinkQueue`). The backlog stays in the client, where a deadline ends it without doubt and frees it.
The oldest batch goes first, and would have no time left for the socket's buffer. So on such a slow link, as at a node that sheds, a batch needs two round trips' time to be sent.
The same backlog now drains in about 30 s, and the gateway stays under 300 MiB.

**Tried first.** A fixed bound of 64 KiB also held back bursts on fast links, and `OverloadModelTest` lost whole events.
Then a link counted as slow while any queue stood, even one that moved quickly. Now the age of its oldest bytes counts.
The simulator's cold readout sends 2 MB/s, and so looks like a slow link too. Its longest puts fell from 4 or 5 s to about 3, so only one seed of `NeedlessRefusalScenarioTest` still has the late put that it needs.

**Cost.** A burst is flushed in steps of 2 MiB, and a full socket is looked at each millisecond. On a slow link, an old batch may be refused that would just have been saved in time. The effect on speed was not measured.
The bound is for each link, so sockets to many nodes behind one slow link can together still hold more than a deadline's worth. With nine nodes the backlog drained in 40 s; more were not tried.

**Test.** `SlowLinkTest.aBacklogOfPutsWaitsInTheClientAndWhatTheLinkCarriesIsAnsweredInTime`.
