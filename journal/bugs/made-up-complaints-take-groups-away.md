# An observer's complaints for made-up clients take healthy nodes' groups away

Status: fixed

**Found by** the guards' tester, a model.

**How it showed.** For 6 s an observer complained on one link that 50 clients couldn't reach two nodes. Both gave up all their groups for ten minutes, and the status called them unfit.

**Cause.** Complaints were counted by the numbers in them, from any role, and weighed against real links.

**Fix.** A link has one complaint against a node, which ends with the link. An observer's count for nothing. For the same reason, only a role that may put is believed about its lag.

**Cost.** None. [Many links still count as many clients](../decisions/a-clients-word.md).

**Test.** `FaultyClientScenarioTest.complaintsForMadeUpClientsMoveNoGroup`.
