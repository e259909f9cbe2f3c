# Closed runs take more of a node's file than they did

Status: fixed

**Found by** `OutgrownNodesScenarioTest`.

**How it showed.** Its small nodes refused a run by number 2,000, which the test forbids.

**Cause.** A run's summary was 18 numbers of fixed width, most of them 0. The size of its events took it from 152 to 161 bytes.

**Fix.** Summaries are stored with the bit code that the map's runs use. A run is charged 161 bytes until it stops, and then what it takes.
The same nodes now refuse by number 5,200. A real node has more groups, each with a record of every run, so it gains less; that wasn't measured.

**Test.** `OutgrownNodesScenarioTest`, and `RunSummariesTest` for the plain form.
