# A put that needs over 2 s of a slow link is cut off again and again

Status: open

**Found by** the links' tester, a model. It is older than [the pacing of puts](put-backlog-on-a-slow-link.md).

**How it shows.** Shape a gateway's uplink to 10 Mbit/s, give it `--timeout 30s`, and put one fragment of 4 MiB, which needs 3.5 s. The link carries 36 MB, and the answer is `UNKNOWN`:
the healthy owner "doesn't answer". A fragment of 1 MiB is saved at once. With the default timeout, four writers of 4 MiB that offered half of 20 Mbit/s saved nothing in 70 s.
On nine nodes behind 100 Mbit/s, after a cut of 10 s, eight such writers saved a tenth of what the link carried, in one run.

**Cause.** From the code: `NodeConnection.sweep` hangs up after 2 s in which no byte arrived, and its ping waits behind the put. Bytes that leave count for nothing.
The limit doubles, but the new link's greeting is answered, which resets it. [The same was fixed for replies](giant-over-a-slow-link.md).

**Left to try.** No fix has been tried. Bytes that a full socket takes could end a silence. Large puts to several nodes may also crowd each other past their deadlines.

**Test.** `SlowLinkTest.aPutThatIsStillLeavingIsNoSilence` is expected to fail.
