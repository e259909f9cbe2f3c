# A short break in the network fails claims that no handler saw

Status: fixed

**Found by** the libraries tester, a model. It came with [the fix for dropped packets](gateway-machine-drops-packets.md), and was in no release.

**How it showed.** After two breaks of 2.5 s between workers and their gateway, 43 events had a failed attempt, and 13 waited out a lease of 30 s.

**Cause.** A worker gave up both of its connections after a twentieth of a lease of silence. The gateway had already written claims to one of them, which TCP would have delivered.

**Fix.** Once the loop is open, only the telling connection has that limit. It [ends the other](gateway-machine-reset.md) if the gateway no longer has the loop.

**Cost.** After a long break news waits for TCP's next resend. Verdicts and renewals don't.

**Tests.** `a_workers_news_outlast_a_short_break` in `link_test.cpp` and `test_link.py`.
