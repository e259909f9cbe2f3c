# The status blamed a filling node for a signal that a frozen gateway had raised

Status: fixed

**Found by** the operator's tester, a model. A developer, also a model, saw the same of a run's share.

**How it showed.** A gateway froze, and the nodes raised the busy signal for what it might hold. The buffer was empty, yet the status said that a node was filling fast, and to get the events filtered. Of a share it said "told to pause, as it has taken 0%".

**Cause.** A signal that was up with room left was always put down to growth, or to the share's fill.

**Fix.** No report tells growth from a late readout, so the status gives the rule that both follow: the fragments that may be on their way could fill a node or the share. It names the readout that went quiet first, if one has in the last minute. The advice is first to look for a stalled readout or gateway.

**Tests.** `RoomFindingsTest.aSignalInAnEmptyBufferIsNotPutDownToGrowth`, `norIsThatOfAnEmptySharePutDownToItsFill` and `bothNameTheReadoutThatWentQuietBeforeThePause`.
