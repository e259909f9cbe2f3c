# Events are given up as abandoned just as an archiver frees room for them

Status: fixed

**Found by** the tester of the fix for [kept events that hold the reserves](given-up-while-the-archiver-waits.md), a model.

**How it showed.** Three full nodes of 128M, four Python writers that put in order, and a filter that keeps every event. The archiver starts 45 to 70 s late.
Nothing is given up while they wait. As its first file freed room, 9 events were marked `SPACE` and 10 fragments got `EVENT_CLOSED`.
It is a race, seen in two trials of six. In that one a node had restarted; the other had no such fault, and lost 5.

**Cause,** from the code and the simulator. `Front.Wanted.refused` is one flag for all readouts, and `Front.lend` clears it when any of them gets a fragment in.
The others' refusals are then forgotten until they send again. If later fragments of theirs have overtaken it, the event counts as abandoned meanwhile.
After the long wait `LateReadouts.blocked` still holds, so it goes at once. The same comes of [slow resends](slow-resends-count-as-abandoned.md).

**Fix.** [A full buffer gives nothing up](../decisions/full-buffer.md). Nothing counts as abandoned.

**Test.** `LateArchiverScenarioTest.soItIsIfAnotherReadoutGetsTheFirstRoom`.
