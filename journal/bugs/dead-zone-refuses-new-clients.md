# One dead zone refused all new clients' puts

Status: fixed

**Found by** the tester of the clients' fixes, a model. No release had it.

**Cause.** A new client put only once most seeds, or most nodes, had answered for its cluster. One zone may hold half of each.

**Fix.** A majority of every group will do too.

**Test.** `UnevenZonesScenarioTest`.
