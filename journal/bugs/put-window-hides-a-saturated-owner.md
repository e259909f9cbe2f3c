# The put window hides a saturated owner, which then lends nothing

Status: fixed

**Found by** `StarvedNodeScenarioTest.aFitNodeThatCannotCarryItsShareLendsIt`, after an unrelated change had shifted its timing. It had passed by luck: at `93d61ee5`, five of eight timings fail.

**How it showed.** An owner with a narrow link kept its groups for over 7 s, beside idle members. Its puts took up to 4 s.

**Cause.** A loan needed puts that take over 360 ms in the node. The put window held them at 330 to 358 ms, while the queue grew in the clients.

**Fix.** A node is saturated once its puts lastingly take over 180 ms, and they or their wait take over 360. In all eight timings it then lends within 2.4 s, and the longest put takes 1.0 to 2.0 s.
The wait alone won't do: healthy nodes showed waits of 320 ms with puts of 5.

**Test.** That test now has four timings, which all failed before.

**Since 0.17.0** loans are gone, and this fix with them. [A small cluster is open to it again](small-cluster-waits-for-a-slow-node.md).
