# Moves that don't fit are never called off

Status: fixed

**Found by** the operator's tester, a model.

**How it showed.** Four nodes were 80% full, with the farm off. A drain of one filled the others and never ended. After `--undo` all four stayed at 96 to 100%, with the trigger paused. A node that was
down for 20 s and returned did the same. No data was lost, and the farm's draining should end it.

**Cause.** `Placer` retargeted groups whatever the room. Nothing aimed an unsettled group back at a voter that still held all its data, so half-filled learners kept their space and waited for each other's.
Balancing had the same fault: it looked at a node's fill before a move, not after it, and so filled a small node that had joined.

**Fix.** `NodeRoom` has the rule for both.

- A move is called off once its leaver may stay, and its learner's node is at 90% and fuller than the leaver, or at 95%.
- Balancing begins a move only if the node would then be 5% short of that. It estimates a replica by its events or its bytes, whichever says more, and counts those that the last report doesn't show yet.
  Half that margin is enough if the node would be less full than the giver is now. Without this, an undone drain stayed uneven for 3 of 8 seeds, and with it for none of 16.
- A node that is over 85% full first gives up a replica that was copied to it.

**Why the last.** Without it, balancing moved other replicas back than those that had come. Such a replica leaves a twelfth of each segment as garbage, which isn't collected, so three nodes stayed at 87 to 88% instead of 81 to 82%.

**Not changed.** A drain or a repair still takes all the room there is while it is in force, as the manual says.

[The trigger may stay paused](busy-after-moves-are-called-off.md) all the same.

**Events alone misled it,** as the tester of the membership fixes found, a model. A small node took a group of few large events, and was filled. In the simulator that move was called off and begun again without end.

**Wrong guess.** That this 6% was the step of one segment. It stayed with segments of half the size.

**Cost.** A nearly full cluster may stay uneven until the farm has made room.

**Tests.** In `OverfullMovesScenarioTest`: a drain that is undone, a node that returns, and a small node that joins, also beside one group of large events. Each also demands that nothing moves afterwards.
