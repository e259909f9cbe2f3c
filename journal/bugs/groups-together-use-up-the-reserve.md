# A node's groups together used up its last reserve, and no event was completed

Status: fixed

**Found by** the space fixer and the core's tester, both models. 0.8.0 has it too.

**How it showed.** Three writers started in turn, with fragments of 16 KB, 500 KB and 16 KB, and `--range-width 4`. The second took all the room, and the third's completing fragments were refused.
After 30 s, 1,201 of 4,831 events were marked `SPACE`.

**Cause.** Each group lent to its lowest event, even if that was more than its share. 24 times 500 KB is more than the reserve.

**Fix.** A full node names the lowest half-built event of each run (`Reserve.next`). Higher ones get nothing of the last reserve if they are too large for their group's share, unless the put completes them.
The tester's script then gave nothing up, and finished about 9 events a second.

**While that rule lasted,** until 0.10.0 [replaced it](../decisions/full-buffer.md): That event may be one that the readouts have skipped, and nothing shows this until a later fragment gets in. So it loses its turn after half of `--full-after` (`NextEvents`), and all groups lend as before.
The rest was [a bug of its own](event-lacks-more-than-the-reserves.md).

**Cost.** On the last reserve, large events are built one at a time, and a skipped one holds them up for half of `--full-after`. A full node's packets name one more event for each such run.

**Tests.** `SkewedReadoutsScenarioTest.norIfTheLowestEventsOfAllGroupsTogetherDo` and `aSkippedEventDoesNotKeepLargeOnesOut`.
