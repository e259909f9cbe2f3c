# A worker that knows only nodes that serve nothing never finds the others

Status: fixed

**Found by** the simulator, seed 8046216 on 9e758a8b.

**How it showed.** Every claim got `NO_MAJORITY`, for good, while two nodes had ready events.

**Cause.** The worker's map dated from the forming, and listed only the founder. That node then distrusted its disk, and answered every watch with "busy". A worker learns of a newer map from offers, and fetched one unasked only if no node answered at all.

**Fix.** It also fetches the map when every node that answers makes no offer.

**Cost.** In that state a worker asks for the map once a second.

**Tests.** `EarlyWorkerScenarioTest`. Not shown on real processes.
