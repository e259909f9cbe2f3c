# A sign of life ends the trial of a detour

Status: open

**Found by** a tester of the links' fixes, a model. It came with [the signs of life](large-put-taken-for-silence.md).

**How it showed.** One of three gateways has an uplink of 200 Kbit/s, and is cut off from one of three nodes. Its puts of one byte to that node's groups still got `NO_MAJORITY` after 40 s,
where [the manual](../../docs/failures.md) has them "wait for 3 s, once". Before the signs they were saved again after 3.6 s. At 500 Kbit/s the detour is found.

**Cause.** A node sends a sign of life, an unasked `Reply.Done`, when a frame has been arriving for 100 ms. The probe of 10 KB can take that long.
`Detour.onFrame` ends a trial at any reply but `Owner` and `Probed`, so each trial ends before its probe is answered. By the code, so does each trial of the way back to a direct link.

**What to try.** Have a trial pass over an unasked `Done`. An unasked `Busy`, which says that the address leads to another node, must still end it.

**Tests.** `SlowProbeTest.soIsOneOnWhichASignOfLifeComesFirst` is expected to fail. The test beside it is its control.
