# A trigger that obeys the busy signal has puts refused if a readout falls behind unseen

Status: open

Harm: stall

Meanwhile: let writers resend, as they do by default. The fragments are saved once there is room. A buffer whose tenth holds all the readouts' buffers is not affected.

**Found by** a fixer, a model, as what [the fix for stalls](stalls-outrun-the-signal.md) can't see.

**How it shows.** A readout gathers more than the buffer has room for, and then puts it. The nodes allow for that only if its client is linked to them, has shown its pace, and has been silent for under 30 s.
So they miss a readout that is cut off as its run begins, a writer that can't reach its gateway, and a program that is late in calling `put`.

By reading, the nodes miss what writers hold behind a gateway that answers, once a stall has outlasted the puts' deadline, and what gathers for a stalled group while the client's other puts are saved. [Guessing those](stuck-puts-pause-an-empty-buffer.md) paused triggers on an empty buffer.
A node that has too much room to ask misses it as well, if it owns all the groups that the readout is putting into. A smaller replica of those groups then has no warning.

A tester, a model, also saw 17 fragments stay unsaved in one of six fills whose disks stalled for 3 s. That did not repeat, and its cause is unknown.

**Cause.** In those cases the cluster hears what it would hear if the readout had ended, or nothing had been triggered.

**Tried.** The nodes now ask their readouts, which covers stalls of disks, links and gateways.
Counting a link that has closed as a late readout was rejected on paper: each readout that is killed or restarted would pause a small buffer's trigger for 30 s, and its successor's puts would count twice.
Counting any silent readout as holding its whole buffer, of 64 MiB, would do the same at every failover.

**What is left to try.** The trigger could say what it has triggered. That needs a new call in all three libraries, and helps no program that doesn't make it.

**Tests.** `SignalsLeadScenarioTest.theSignalAllowsForAReadoutThatIsSecondsBehind`, whose readout is cut off after its first put. It is expected to fail. Silent links that were taken to be left [no longer are](../decisions/needless-calls.md).
