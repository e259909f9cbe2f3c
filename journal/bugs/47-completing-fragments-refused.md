# 47. A full buffer refuses the fragments that would complete its events

Status: fixed

**Found by** the connectors' tester, a model.

**How it showed.** One of two readouts ran ahead and filled the buffer. The other got `FULL`, and after 30 s thousands of events were given up.

**Causes,** each traced on a real cluster but the first.

1. One segment was kept for all fragments of begun events, and much else could take it. 0.7.0 added a reserve for completing fragments, and wrongly called the bug fixed.
2. The early readout had some events refused, and got later ones in when room came free. In a stall the oldest half-built event was 24,960. The late readout's writer was full of
   events 9,073 to 15,618, and the early one held 9,073 too. Both were refused it, as it had not begun.
3. With three readouts the last reserve was often nothing. Room goes by whole segments, and late copies were counted by their bytes, so one node was left 99K. The next segment for copies closed it to all.
4. A put larger than that remainder was asked for again whole, for ever. This one was read from the code.
5. If the early readout has given its refused events up, the late one begins them and they never complete. The last resort then took the oldest by arrival, which were the good ones.

**Fix.**

- The reserves go to the lowest events that readouts are sending, begun or not (`Front`). The lowest event that isn't built is the one that every in-order readout is sure to offer.
  A new one must come before something of its run that the full node holds. Completing one counts as supply, so no other group gives up meanwhile.
- Late copies count in whole segments, the last reserve is two, and a put goes in as far as it fits.
- While abandoned events hold a readout up, only they are given up (`Fronts`), and the neighbours wait (`LateReadouts`).

The writers are unchanged. Sending in strict order would not prevent gaps, since one group refuses while the next has room, and it would keep back fragments that complete events.

**What failed.** With only the completing fragments, nothing gets in while two readouts are missing. Letting any four events of a group borrow used up the reserve on numbers in falling order,
so beyond its share a group lends only to an event that is sent again for 2 s. Fixing the second cause alone passed the tester's script, and three readouts still finished nothing.
With six that started one after another, the first had borrowed each group's whole share before the slowest came, so a lower event that insists now cancels higher ones' debts.

**Cost.**

- Up to one more segment, 4.25M, on nodes of under 680M. A simulated node of 40 segments holds 757 wide events, where over 780 fitted.
- Each saved fragment updates one number, which says how far its readout has got.
- With three or more readouts a clogged buffer drains slowly, as a group lends to a few events at a time: six readouts on nodes of 128M finished 10 to 40 events a second.
- Getting past abandoned events is slow: the late readout waits `--full-after` each time that they fill the room. In one run it got through 21,000 events in 150 s, and lost none that it could complete.

**Later.** Loans and the last resort are gone since [a full buffer gives nothing up](../decisions/full-buffer.md). That ended the loss of events which [lacked more than the reserves hold](event-lacks-more-than-the-reserves.md), or whose readout was [refused in another run](late-readout-in-another-run.md).
[Distant nodes](late-readout-on-distant-nodes.md) were mended afterwards. So were four bugs that this fix caused:
[a loss](whole-events-use-up-the-last-room.md), and buffers kept full by [a healthy run](healthy-run-stops-the-last-resort.md), [a patient one](patient-run-holds-others.md) or [slow resends](slow-resends-stop-the-last-resort.md).

The tester's script passes three runs of three. Three real nodes were then filled until they refused for 8 s:

| Capacity | Events | Held |
|---|---|---|
| 128M | 40 x 2 KB | 53% and 55% of the file. 0.8.0 held 58%, where its manual said 61% |
| 512M | 40 x 2 KB | 83% |
| 2G | 40 x 2 KB | 90% |
| 128M | 4 x 100 bytes | 69,200 |
| 256M | Half built, of 4,096 subdetectors | 1,227 |

**Tests.** `SkewedReadoutsScenarioTest` and `SpaceScenarioTest.lateReadoutsCompleteEveryEventOfAFullBuffer`.
