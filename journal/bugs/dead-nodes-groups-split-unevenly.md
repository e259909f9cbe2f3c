# A dead node's groups can split unevenly, and `small` is no longer `ok` as it was on 0.16.0

Status: open

Harm: stall

Meanwhile: size a small cluster so that one survivor can carry all of a dead node's groups beside its own. Let writers resend, as they do by default.

**Found by** a model, in [running the stock workloads](../measurements/heavy-readout.md).

**How it shows.** This is a regression since 0.16.0. After the kill in `workloads/small.json`, one of three survivors owned 14 of the 32 groups, and saved only 0.7 to 1.1 million of its 1.4 million fragments a second.
The best later run saved every put, but the longest took 2.09 s, where 2 s is allowed. One on a crowded host had 174,364 refused. No saved put was lost.

**Cause.** The follower that gets a group's entries wins it when the owner dies. All of an owner's groups choose that follower by the same figures, so one that is a little late wins none. No group then moves for load, as it did in 0.16.0.
The simulator shows that, with 10 groups on each of three nodes:

| One survivor's added delay, ms | 0 | 10 | 20 |
|---|---|---|---|
| The survivors' groups, 3 to 9 s after the death | 15 and 15 | 16 and 14 | 20 and 10 |

That this made the split in `small` is inferred. Nor is it shown that an even split would make it `ok`, as a fragment costs more than in 0.16.0 too.

**Tried.** A wider margin for the preferred follower (`24dcfa276`). No real run showed its effect, and it was taken back.

**Test.** `FailoverScenarioTest.theSurvivorsShareADeadNodesGroupsThoughOneWasALittleLate`, which is expected to fail.
