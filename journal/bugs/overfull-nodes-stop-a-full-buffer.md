# Two overfull nodes stop a full buffer

Status: fixed

**Found by** seed 44000310, one of 1,700 fresh ones. It replays at `560fc52b`.

**How it showed.** One subdetector filled nine nodes of 1.5 MB with half-built events. The other subdetector's readouts then got `FULL`
for good, for fragments that would complete their events. Nothing saved was lost.

**Cause.** Late copies were booked at their bare length, but leave the ends of segments unused. In the seed, a node had 62 kB to grant at 11.0 s, and none at 11.6 s, while it made its copies.
It counted as overfull only at 13.2 s, after its rest, so [the rule that keeps an overfull node's copies out of its reserve](reserve-wears-away-without-a-restart.md) came too late.
A second node ended overfull too, and both runs' lowest events were in a group that had both.

It takes no rare seed. The error grows with the copies that are due, and with the size of fragments. Three simulated nodes of 80 segments of 64 KiB were filled without a pause, with two seeds for each size:

| Fragment, of a segment | KiB left to grant, before | After | Copies that a node never made, before | After |
|---|--:|--:|--:|--:|
| 34% | 0 | 67 to 132 | 2 | 0 |
| 40% | 0 to 96 | 102 to 129 | 0 or 1 | 0 |
| 51% | 0 to 128 | 70 to 134 | 8 to 10 | 0 or 1 |
| 60% | 0 | 93 | 6 | 0 |

**Fix.** Two estimates were too hopeful, and nothing bounded what their error could take.

- A lacking payload is booked with its part of the end that a segment of such payloads leaves, as an entry already was.
- Garbage counts as room only as far as the survivors' ends won't take it again. Without this, fragments of 34% still left all three nodes overfull.
- No late copy opens a segment if that leaves the log less than one, with what built events will free. So the drain no longer rests on an estimate, or on a node's having rested.
  That also ends the stop behind a node that returns to more than it can hold, while a built event keeps it from counting as overfull.

**Rejected,** on paper. Booking the worst packing would count a fragment of nearly a segment twice, and raise the busy signal for room that isn't needed.
Calling a node overfull without a rest would move its groups whenever a grant is half used.

**A wrong guess** was that mixed sizes would need the third part. None of eight mixes did, probably because what packs badly in the copies has packed badly in the log, and is collected there.

**Cost.** The fill shows the ends of lacking copies before they are made. A buffer that fills within seconds takes fewer large fragments, 69 for 77 at 60% of a segment, as it had no room for the others' copies.
A fragment above 1/128 of a segment costs two more divisions when it is saved and freed, and each event's lengths are summed as it begins and once it is built. That wasn't timed.

At 51% a node still ended just overfull, for [another cause](idle-log-takes-the-reserve.md). Real processes weren't tried.

**Tests.** `LateCopyRoomScenarioTest`. Its first test fails without the two estimates, and `copiesThatNobodyHasSeenToLeaveRoomForGrants` without the third part.
