# The status said to filter an empty buffer that a retry window had filled

Status: fixed

**Found by** the operator's tester, a model, on three nodes.

**How it showed.** Deleted events filled the buffer during a given `--retry-window` of an hour. It held no event, yet the advice was to get its events filtered, and the status said that the run waited for resends.

**Cause.** Every lack of room had the same advice. And a run counted as held up if half of the held events were half built, which is true of none.

**Fix.** From the ledgers and the nodes' payload, the status works out the most that the held events can take, with their index and results. If that is under half of a nearly full buffer or share, it no longer says to filter them. It names the runs that were given a window and have finished events, also if they are closed and empty. A wait for such room is no holdup by readouts.

**Not chosen.** The nodes could report how many events are in each window. That would be exact, but changes a message. With the estimate, a window is not named while the held events might be what takes the room. The advice is then to get them filtered, and the window is named once they have gone. If several runs were given a window, all are named.

**Tests.** `RoomFindingsTest.aRetryWindowThatFillsTheBufferIsNamed`, `aRetryWindowThatFillsAShareIsNamed` and `aFewHalfBuiltEventsDoNotHideIt`.
