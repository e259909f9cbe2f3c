# One client unseats healthy nodes

Status: fixed

**How it showed.** Before a fill, the only client of six nodes reached three of them for 5 s. The other three gave up their groups, and stayed without them while data flowed.

**Cause.** On an idle node one complaint outnumbered the clients that were heard, and it then took no group for ten minutes.

**Fix.** It takes two clients, since one alone has its detour. The verdict also ends once as many clients call as the node had in all.

Two clients behind one cut are [a bug of their own](two-clients-unseat-an-idle-node.md).

**Test.** `UnreachableOwnerScenarioTest.theOnlyClientOfAnIdleClusterMovesNothing`.
