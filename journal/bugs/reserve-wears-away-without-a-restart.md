# A full buffer stops, as two nodes' last reserves wear away

Status: fixed

**Found by** seed 13003959, at `2af78177`. It replays only there. Seed 13013300 of that sweep failed for [another cause](rolled-back-copy-passes-for-a-late-one.md).

**How it shows.** Four nodes of 47 segments fill with half-built events, and none restarts. Two end up overfull, so a group that has both can't do without them. One has no room to grant,
and the buffer stops though readouts offer their lowest events. No loss was reported.

**Cause.** Puts that complete nothing take an overfull node's last reserve. The figures are that node's `roomWithReserveBytes`, with segments of 65.5 kB.

1. Ordinary puts may leave just one segment, and a node at rest with any less is overfull. Nothing lies between the two levels.
2. Late copies and survivors are booked at their bare length, but leave padding and unused ends. The node had 83 kB at 14.5 s, with 758 kB of late copies due.
   At 18.0 s it had 64.7 kB, and was overfull. Waste that counts as no room grew by 41 kB until the last copy had come.
3. Each group's lowest event may have ordinary room, and `Reservations` asks the same members for that as for a grant. Those leave out an overfull node (`OwnerState.followingMembers`).
   So by 22.5 s it was sent 40 kB more, and had nothing left. No event was covered yet, as the last readout started at 23.2 s.
4. A second node ended overfull, with 61.5 kB. Groups with both must ask the first again, which refuses every grant.

The death of another node would do as well for the last step. A large node's reserve is many segments, so there the levels of step 1 lie far apart.

**Tried.** Ask an overfull node for ordinary room, and leave it out only for grants. The seed and the failing test then pass.
But one overfull node then stops [a readout that puts one by one](one-by-one-readout-stops-a-full-buffer.md), which gets through today. That trades one stall for another, so it wasn't kept.

**Not built.** A margin between the two levels, or booking copies with their waste, makes overfull nodes rarer, but one that returns overfull would still be worn down.
Leaving out only the fullest of them helps until a node dies.

**Fix.** A late copy could use the reserve because an owner had seen to its room, which is untrue of a node that isn't asked. Now such a node isn't charged either.

- Its late copies get a repair's room, which ends above the last reserve. So it offers grants all that its log can take, with nothing booked for them. This alone passes the seed at `2af78177`, and the test that was expected to fail.
- It stays a spare unless a commit needs it. Without this, the copies that it lacked became a repair after 60 s. That chose every follower, and the payloads came by the log instead.

**Cost.** An overfull node stops fetching earlier, by its last reserve and a segment. Those fragments have only a majority's copies until it has room.

**Other ways to the same end** have their own files: [payloads that a commit needs](late-node-wears-an-overfull-one-away.md), which is open, and [late copies](overfull-nodes-stop-a-full-buffer.md), which is fixed.

**Tests.** In `RoomGrantScenarioTest`, `alsoAfterPutsThatCompleteNothing` fails without the first part, and `alsoAfterSeveralSegmentsOfThem` without the second.
`anOverfullNodeHoldsUpNoReadoutThatPutsOneByOne` still passes.
