# 11. If a lost node's copies don't fit on the others, new events are refused until they do

Status: limit

**Found by** the audit, in [waits that the farm decides](../measurements/audit.md).

**What it takes.** The remaining nodes can't hold all copies of what is saved. Four nodes that are 82% full would need 109% of three. The busy signal is up meanwhile.

**Why no fix exists.** The room is not there. Whatever a new event takes is kept from the last copy of a saved one, which then dies with one more disk. If the farm only keeps pace with the trigger, that lasts for good, and `PROGRESS` promises that lost copies are rebuilt. So saved data gets freed room first.

**What failed.** [A repair that waits for room](../decisions/repair-waits-for-room.md) made that other choice, and still refused events unless the trigger obeyed the signal. The lone filter's slowness in the first find [is fixed](workers-yield-to-refused-puts.md).

**Test.** `OverfullMovesScenarioTest.aLostNodesCopiesGetRoomBeforeNewEventsDo`.
