# A salvaged stand-in may never list its guests' gap

Status: fixed

An heir that had never heard of a run logs two gaps for it when the map arrives, in two entries: its own slot's, and that of the slot it stands in for.
A run with any gap counted as done. So if the owner failed with only the first committed, lost guest events were in no account.

Gaps are now due slot by slot. It was found by reading, and `StoredRulingsTest.aStandInsSecondGapStaysDueIfOnlyTheFirstWasCommitted` shows it.
