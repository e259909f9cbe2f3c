# A node refused puts for a moment, with an eighth of its room left

Status: fixed

**Found by** `SignalsLeadScenarioTest`, once unrelated changes had shifted its timing.

**How it showed.** On a simulated disk of 2.5 MiB, a put got `FULL` at a fill of 87%, 20 ms after the busy signal rose. The next puts were saved for another 0.7 s.

**Cause.** A segment counts as taken once it is opened, but what was emptied into it, or left as garbage before it, counts as free only from the next survey. In between, the node seemed three segments fuller than it was. It did survey anew before it refused for lack of room for new events, but not before it refused for lack of whole segments for its late copies, which comes first.

**Fix.** Only a survey narrows a node's intake. The check between two surveys merely calls for one.

| Over seeds 1 to 40 | Least time from the signal to the first refusal | Seeds under 600 ms |
|---|---|---|
| Before | −140 ms | 6 |
| After | 800 ms | 0 |

It was not looked for on real nodes.

**Test.** `SignalsLeadScenarioTest.theSignalLeadsByMoreThanASilentGatewayHidesIt`, which now runs twelve seeds.
