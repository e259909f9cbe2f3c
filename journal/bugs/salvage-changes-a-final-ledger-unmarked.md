# A final block ledger changes after a salvage, and doesn't say so

Status: fixed

The tester of the operator's tools, a model, found it. The heir had a run's close, but not the later verdicts. A `final` ledger went from 50 archived events to none, with `salvaged` 0.

The flag came from the ranges of gaps, which are about puts. Verdicts are also lost below a gap, and in a closed run, which has none. A block is now `salvaged` if its run was open, or still held events, in a group at its salvage. So intact blocks of such a run are flagged too, and their manifests aren't `complete`.

A closed run gets a mark that is stored as a gap without a slot, and is never listed. A true gap would have said that events may be gone.

`SalvageAccountScenarioTest.aBlockThatHasLostOnlyVerdictsSaysSo` shows both cases.
