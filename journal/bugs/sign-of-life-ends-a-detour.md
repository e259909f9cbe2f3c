# A sign of life ends the trial of a detour

Status: fixed

**Found by** a tester of the links' fixes, a model. It came with [the signs of life](large-put-taken-for-silence.md).

**How it showed.** One of three gateways has an uplink of 200 Kbit/s, and is cut off from one of three nodes. Its puts of one byte to that node's groups still got `NO_MAJORITY` after 40 s,
where [the manual](../../docs/failures.md) has them "wait for 3 s, once". Before the signs they were saved again after 3.6 s. At 500 Kbit/s the detour is found.

**Cause.** A node sends a sign of life, an unasked `Reply.Done`, when a frame has been arriving for 100 ms. The probe of 10 KB can take that long.
`Detour.onFrame` ended a trial at any reply but `Owner` and `Probed`, so each trial ended before its probe was answered. By the code, so did each trial of the way back to a direct link.

**Fix.** A trial passes over unasked replies. An unasked `Busy`, which says that the address leads to another node, still ends it. Signs don't extend the trial's 5 s.
In the tester's case, on real processes, all puts are saved again 4.2 s after the cut.

**Tests.** `SlowProbeTest.soIsOneOnWhichASignOfLifeComesFirst` fails without the fix. The test beside it is its control.
